/**
 * The parts of {@link quillstone.control.ControlClient}. All are owned by its loop, unless they say
 * otherwise.
 */
package quillstone.control.client;
