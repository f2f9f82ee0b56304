# 4103. After a one-way cut of a sequencer at full load, up to half of the requests are refused for 8 to 14 s

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** At 40,000 requests a second on separate machines, two of four one-way cuts of a sequencer were followed by 8 and 14 s in which up to half of the requests were refused (G16, G18).
- **No test:** It showed only on separate machines, when the slowest of them was needed.
- **Found by:** an independent check on separate machines
- **How it showed:** As above. One of the spells outlasted its cut by 7 s.
- **Cause:** Not proven. Each gateway guesses the leader's capacity, and its refusals cut the budget that causes them.
- **Fix:** None was tried. The leader could grant each gateway what it may have under way.
