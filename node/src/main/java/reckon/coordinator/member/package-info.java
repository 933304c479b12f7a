/** What every part of a coordinator stands on: its ledger, its peers and its threads. */
package reckon.coordinator.member;
