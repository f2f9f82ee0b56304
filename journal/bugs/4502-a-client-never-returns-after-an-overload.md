# 4502. After an overload, a client left its only given URL for good

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4106, which had caused it
- **How it showed:** With `list_gateways`, 3 s of `overloaded` sent both clients to a listed gateway. None came back in 65 s.
- **Cause:** A client that left an overloaded gateway made any other its home, also one that its user had not given.
- **Fix:** Only a given gateway becomes its home. From a listed one it asks its own again after 30 to 60 s. The usual 2 to 4 s would keep a crowd
  from coming to rest. The cost is a trickle of refusals while the given gateway stays too small.
- **Test:** `TestACrowdLeavesAnOverloadedGatewayAndComesToRest`, and the same case in `sdk/test/crowd.test.ts`
