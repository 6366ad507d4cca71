# Tests changed with the redesign of membership

| test | change | why |
| --- | --- | --- |
| `lab.sim.NetworkTest` | Its plan has `floodfill_share=0.001` in place of 0 | Both used to mean four floodfills, and 0 now means none. The plan is the same as before |
| `SimulationTest` | Passes the line's role to `RouterInstance.config` | The signature changed |
