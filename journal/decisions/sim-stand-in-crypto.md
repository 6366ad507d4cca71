# A stand-in for the cryptography in large simulations

*Begun on 2027-01-04, at `cdda875`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** With the real suite, a simulation spends most of its time in libsodium and ML-KEM.

**The choice.** `StandInCrypto` keeps every size and every law that the protocol leans on: agreement commutes, a blinded
signer matches a blinded public key, the keystream is that of sealing, and a wrong key or any changed bit fails. One test
holds both suites to those laws. Skipping the encryption and checking only the key would be cheaper, but was not built:
the onion's filler and the search for leaked addresses both need bytes that really change from hop to hop.

**Do they agree?** Simulated, one seed, both at one commit, on a shared machine:

```
./hollowmere sim scenarios/everyday.json --routers 1000 --duration 300 --threads 5 --crypto real --out out/real
./hollowmere sim scenarios/everyday.json --routers 1000 --duration 300 --threads 5 --crypto stand-in --out out/stand-in
```

| | real | stand-in |
| --- | --- | --- |
| confirmed, failed (of those not excused) | 224,027, 0 | 224,027, 0 |
| wait p50, p90, p99, ms | 655, 940, 1,347 | 651, 943, 1,348 |
| first contacts' p50, p99, ms | 1,029, 1,586 | 1,028, 1,579 |
| builds tried | 10,098 | 9,994 |
| lookups | 24,491 | 24,493 |
| packets | 29,108,950 | 29,089,666 |
| wire bytes per confirmed byte | 38.3 | 38.3 |
| violations | 0 | 0 |
| processor time, checking included | 15 min | 4 min |

The histories are not identical, since keys decide where records live and how ties break, but these figures are within about
1%. Rare events differ more: 162 tunnels were lost against 134.
