/**
 * Turns the names in a request into collections, and serves the calls that create, describe and
 * delete those and their aliases. To clients a collection is an <em>index</em>.
 */
package quillstone.api.index;
