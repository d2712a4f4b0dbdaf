/**
 * What passes between the levels of the query path. A {@link ShardRequest} carries items down, each
 * one task on some shards. A {@link ShardReply} carries results up, each a {@link Part} that is
 * merged over exactly the shards that it names.
 */
package quillstone.scatter.message;
