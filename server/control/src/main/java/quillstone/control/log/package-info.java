/**
 * The controllers' replicated log, as the controller core sees it: {@link Consensus}. Ratis
 * implements it in production.
 */
package quillstone.control.log;
