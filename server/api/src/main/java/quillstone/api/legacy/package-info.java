/** Reads the definitions that only earlier releases wrote. */
package quillstone.api.legacy;
