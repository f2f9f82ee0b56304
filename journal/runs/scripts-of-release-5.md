# The scripts of bugs 1300 to 1431, on release 5

At 88730c91, an independent check's 152 scripts ran once each, on two cores.

- 133 held.
- Two still show their bugs: 1372, which is a limit, and 1565.
- 16 could not set their case up. They break a promise with a short lag or cut, which now breaks none, or gives no receipt. They
  concern 1306, 1324, 1325, 1338, 1345, 1348, 1349, 1351, 1352, 1355, 1390 and 1409, and a bundle's lost leg. On this code, only the
  project's own tests cover those fixes. A chain that is paused after the receipt, until beyond the deadline, still breaks one.
- That of 1384 needs more cores.

Copies of those 16 then got other triggers, and all held at 7936c999. Their checks stayed. A lag or cut now lasts until the chain has
sealed without the leg, and the request is repeated until it has its receipt. Where any penalty will do, the chain is cut off from
settlement instead. Three held with a first version of that trigger. The copies did not run on 16cebb7f.
