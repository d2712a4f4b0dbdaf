/**
 * What a core takes from outside: a thread with a clock ({@link Loop}), a {@link Network} and a
 * {@link Disk}. Production and simulation implement these, so both run the same decisions.
 */
package quillstone.model.runtime;
