/** Runs the packaged program as a user would: through its launcher, its files and HTTP. */
package quillstone.system.harness;
