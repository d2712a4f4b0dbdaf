/**
 * The binary form of messages and stored records. A {@link Codec} is derived from record
 * declarations, so a message is defined in one place.
 */
package quillstone.model.wire;
