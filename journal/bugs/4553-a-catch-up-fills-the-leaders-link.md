# 4553. A follower's catch-up fills the leader's link

- **State:** open
- **Found by:** [runs on separate machines](../runs/machines-of-release-7.md)
- **Kind:** slow or stopped
- **Known issue:** If the leader's link carries well under 400 MB/s, a follower that catches up takes most of it. At 112 MB/s, service fell from 50,000 requests a second to as few as 8,000, for 2 to 5 s.
- **No test:** It is a rate, and the simulations' links have no bandwidth.
- **How it showed:** A follower came back after 5 s, in a flood.
- **Cause:** Old entries leave at 200 MB/s or more, with 32 MiB in flight over eight connections, whatever the link carries.
- **What remains:** A pace that yields to the clients. The time of commits cannot set it alone, since a flood or distant followers make that long too. A slower catch-up also lengthens the time without a spare (G17).
