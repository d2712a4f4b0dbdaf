// Indexes one document without an id, on the client's defaults, and prints the last status.
import { Client } from "@opensearch-project/opensearch";

const [source, ...nodes] = process.argv.slice(2);
const client = new Client({ nodes });
const answer = await client.index({ index: "archive", body: { source } }).catch((error) => error.meta);
console.log(answer.statusCode);
await client.close();
