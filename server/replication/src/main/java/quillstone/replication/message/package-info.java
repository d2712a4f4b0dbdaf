/**
 * What coordinators and peers ask of a replica, and how they ask it. Every {@link Request} names a
 * {@link Scope}, and a replica answers only while it is in that very view.
 */
package quillstone.replication.message;
