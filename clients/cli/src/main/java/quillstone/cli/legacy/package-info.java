/** Reads what only earlier releases stored: a restore that b975c48 left unfinished. */
package quillstone.cli.legacy;
