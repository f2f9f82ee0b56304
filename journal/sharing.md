# Taking bytes and work off the leader
