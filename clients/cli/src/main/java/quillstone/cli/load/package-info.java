/**
 * The command {@code load}. {@link JsonRecords} cuts a file into records, each of which is a {@link
 * FileDocument}. {@link MappingFit} says what the collection will make of it, and the {@link
 * LoadReport} counts what became of it.
 */
package quillstone.cli.load;
