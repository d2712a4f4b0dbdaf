/** Text files as users give them, and users' text as a terminal may safely show it. */
package quillstone.cli.text;
