# 4551. A leader that is slow most of the time keeps the lead

- **State:** fixed
- **Found by:** the simulation, after an edit had shifted its story
- **How it showed:** A leader that was 20 ms away for 1 s of every 1.4 kept the lead for 6 s, at 13 of 30 times of starting. The test had tried only one.
- **Cause:** A gain under 16 ms counts as noise, and is soon forgotten. Only the last tick of a slow spell was asked, and the floors that make up the gain fall one by one.
- **Fix:** A gain counts as clear if it was so in the spell's last 100 ms. The lead now moves at all of 60 times of starting.
- **Cost:** None that the tests of noise show.
- **Test:** `TestALeaderThatIsSlowMostOfTheTimeMakesWay`, which tries seven times of starting.
