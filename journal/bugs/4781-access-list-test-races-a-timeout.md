# 4781. The test of failing access lists races the time limit of a read

- **State:** fixed
- **Found by:** a run of the tests on busy cores
- **How it showed:** `TestAnAccessListTellsHowItsCallFails` once got the engine's timeout of 2 s in place of "out of gas".
- **Cause:** Its endless loop had the default gas, and so ran millions of steps under a tracer. The engine's answer was right.
- **Fix:** The test gives 100,000 gas, and expects the same three failures.
- **Cost:** none
- **Test:** That one. Alone it took 0.38 s, and now takes 0.15 s, which is mostly the start of its engine.
