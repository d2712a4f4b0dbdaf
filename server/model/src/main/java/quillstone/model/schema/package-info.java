/** The collection's fields, and how a JSON source and a query's text become terms and numbers. */
package quillstone.model.schema;
