package main

import (
	"strings"

	"github.com/keelhaul/keelhaul/client"
)

// spelling returns a chain's name as the network spells it. Commands take names in any case.
func spelling(typed string, names []string) string {
	spelled := strings.ToLower(typed) // A chain that has been added has no capitals.
	for _, name := range names {
		if name == typed {
			return name
		} else if strings.EqualFold(name, typed) {
			spelled = name
		}
	}
	return spelled
}

// spellingIn is spelling for the chains that a gateway lists.
func spellingIn(network *client.Network, typed string) string {
	var names []string
	for _, chains := range [][]client.Chain{network.RemovedChains, network.Chains} {
		for _, chain := range chains {
			names = append(names, chain.Name)
		}
	}
	return spelling(typed, names)
}
