/** Commands that are clients of a running cluster's HTTP API. */
package quillstone.cli.client;
