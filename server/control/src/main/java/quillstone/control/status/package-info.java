/** What the controllers have lately heard from each node. None of it is agreed or durable. */
package quillstone.control.status;
