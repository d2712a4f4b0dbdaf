/**
 * The web console. Its pages are static, and use the public API with the visitor's own key. They
 * put stored text into the page only as text nodes.
 */
package quillstone.console;
