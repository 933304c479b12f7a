/** Work that was done once and is kept, under names that cover all that it depends on. It is only ever a shortcut. */
package reckon.work;
