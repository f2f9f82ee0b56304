# Searching for the highest rate, and counting bytes

**Problem.** Find the highest rate that holds a p99, and show what each role costs there.

**One ramp, or a run for each rate.** A ramp is quicker, but block capacity is in the genesis and must grow with the
rate, and a backlog from one step would be charged to the next. So each rate gets a new network, and a new generator
process too, whose heap then owes nothing to the audit before. A trial costs about 8 s beyond its phases, at low rates.

**Bytes.** Prometheus's `process_network_*` metrics count the whole host, so on one machine all 16 nodes would report the
same number. A process's `rchar` and `wchar` mix sockets with files. Counting in every connection would be exact, but
touches the hot path. The report therefore gives network bytes only for nodes that are alone on their hosts, and disk
writes, from `write_bytes`, for all.
