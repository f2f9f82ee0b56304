# Release 7 on separate machines

## The questions

On one machine the nodes share their cores and one disk, and no link is ever full. Bugs 3240, 4103 and 4104 never showed there. So only separate machines can answer these:

1. Where does the time go at 40,000 a second and near the ceiling, beside the floor? What sets the ceiling: the leader's link, its loop, a gateway or the tunnels?
2. What is served in each second at 1.5 and 3 times the capacity, with and without a failover, and how soon is all normal (4104)? Why do refusals outlast a one-way cut (4103)?
3. Does a chain go on after its host's clock was an hour ahead (4100)?
4. What does each change to the leader's link and to overload gain, and does it hold under faults at full load, and beside release 6's nodes?
