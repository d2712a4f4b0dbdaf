/** The collection's mapping in OpenSearch's JSON, and the endpoints of the index as a whole. */
package quillstone.api.mapping;
