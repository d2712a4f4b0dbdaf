/**
 * The parts of a {@link quillstone.control.Controller}. All are owned by its loop, unless they say
 * otherwise.
 */
package quillstone.control.server;
