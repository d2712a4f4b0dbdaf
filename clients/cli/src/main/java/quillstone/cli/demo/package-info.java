/** A first look at the product, on sample documents that were made up for it. */
package quillstone.cli.demo;
