/** The API as OpenSearch's users meet it: through its official clients, and beside OpenSearch. */
package quillstone.system.compatibility;
