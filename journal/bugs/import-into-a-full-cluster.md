# An import into a full cluster neither ended nor reported anything

**Found by** a reviewer, who imported a catalog that filled the nodes' heaps and waited 6 minutes.

**Cause.** The nodes had no storage limit, so a full heap gave the importer no refusal to report. Where the importer itself waited was not established.

**Fix.** The nodes' storage limit, and nothing in the importer. An import of 400,000 students into three nodes of 128 MiB now ends after 40 s with status 1 and
`storage full: a node of shard 1 has reached its storage limit`. All three nodes stay ready.

**Cost.** The importer retries for 30 s first, since another cause of a refusal may pass.

**Tests.** `StorageLimitIT` for the refusal, and `RequestPipelineTest` for the importer's end.
