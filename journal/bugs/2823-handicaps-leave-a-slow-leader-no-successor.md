# 2823. A slow leader stays while both others have a handicap

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In the simulation, two leaders in turn had a fault that ended as they made way. The third then got fsyncs of 30 ms, and stayed.
- **Cause:** A recovery within 600 ms is taken for a sign that leading made the replica slow. A fault of about 2 s looks the same. That
  the successor was quick would tell the two apart, but not for a machine that alone is too weak to lead.
- **Fix:** A successor that is clearly quicker for 1.25 s shortens the handicap to 10 s. A replica that makes way again within two minutes gets
  the long one, whatever its successor does.
- **Cost:** A machine that alone is too weak to lead is tried once more.
- **Test:** `TestASlowLeaderMakesWayForOneThatHasLongRecovered` and `TestAMachineThatIsSlowOnlyWhileItLeadsIsTriedOnceMore`.
