# Tests that changed with fast transfers

| test | change | why |
| --- | --- | --- |
| `MemoryPlanTest.theShippedPlanIsForTheShippedHeap` | compares MiB, not GiB | The heap's limit is 1,120 MiB. |
| `MemoryPlanTest.onlyACrowdCanUseMoreThanTheBaseHeap` | expects `TRANSFERS` and `WIDE_TUNNELS` too | They are what the further 96 MiB are for. |
| `SocksProxyTest`, the helper `sourceOf` | waits until the site has the connection | The reply to a second connection now comes before that. |
| `TunnelAdmissionTest` | passes the plan, not one share of it | The constructor changed. |
| `UploadTest` | `HostClient.WINDOW` is now `ChunkPipeline.LEAST_WINDOW`, and still 8 | It moved. |
| `CreditWindowTest`, the fake link | has a round trip | A new case needs it. |
