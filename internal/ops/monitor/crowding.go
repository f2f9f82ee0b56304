package monitor

// checkCrowding reports each gateway that has lately had to close clients' connections for lack of room.
func (o *Overview) checkCrowding(gateways []*nodeStatus) {
	for _, s := range gateways {
		for _, resource := range s.Full {
			switch resource {
			case "connections":
				o.report("%s is at its limit of %d connections, and closes idle ones", s.Name, s.ConnectionLimit)
			case "memory":
				o.report("%s has used up memory_mib, and turns away the clients that hold most", s.Name)
			default:
				o.report("%s has too many calls under way at other nodes, and turns away the clients that have most", s.Name)
			}
		}
	}
}
