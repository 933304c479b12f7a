/** How nodes know and reach each other: their roles, their certificates and their hosts. */
package reckon.peers;
