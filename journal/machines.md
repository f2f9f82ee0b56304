# Separate machines, up to 300,000 a second

## The questions

One 32-core machine saturates near 80,000 requests a second, and keeps its page cache when a node is killed. So only
separate machines can answer these:

1. Where is the ceiling, and what sets it? Do more gateways raise the rate until then?
2. Is the p99 at 40,000 and 100,000 a second within twice the floor's, also over three zones that are 1 to 2 ms apart?
3. Does surge.json serve 99.9%, with nothing broken and a gap under 200 ms, when the leader dies at 300,000 a second?
4. Does a loss of power, of one zone and of all machines, lose no receipt?
