// Package waiver carries the operator's leave to hold an election without some witnesses.
package waiver

import (
	"bufio"
	"context"
	"io"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// waiverTransfer names the transfer that takes a Waiver, and returns an Answer.
const waiverTransfer = "waiver"

// A Waiver is the operator's word that some witnesses know nothing which the replicas' logs lack. It holds only for the
// election that is under way.
type Waiver struct {
	Witnesses []string `pb:"1"`
}

// An Answer describes a replica just before it took a Waiver.
type Answer struct {
	HasLeader bool `pb:"1"`
	// Unlisted names the running chains that the replica's network.toml lacks, as after an interrupted add-chain.
	Unlisted []string `pb:"2"`
	// Awaited names the witnesses for which its election waited.
	Awaited []string `pb:"460"`
	// Problem says why it has long had no leader, or is empty.
	Problem string `pb:"461"`
}

// Send sends the waiver to a replica. One without witnesses only asks for the Answer.
func (w Waiver) Send(ctx context.Context, operator *transport.Transport, to string) (answer Answer, err error) {
	read := func(in *bufio.Reader) error { return protobuf.Read(in, &answer) }
	err = operator.Fetch(ctx, to, waiverTransfer, protobuf.Encode(&w), read)
	return answer, err
}

// UnlistedChains asks a replica for Answer.Unlisted.
func UnlistedChains(ctx context.Context, operator *transport.Transport, of string) ([]string, error) {
	answer, err := Waiver{}.Send(ctx, operator, of)
	return answer.Unlisted, err
}

// Offer makes a node take the operator's waivers. waive runs on the event loop, and need not set Answer.Unlisted.
func Offer(n *node.Node, waive func(witnesses []string) Answer) {
	n.Transport.Offer(waiverTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		if asker.Name != config.OperatorName {
			return transport.ErrForbidden
		}
		var waiver Waiver
		if err := protobuf.DecodeWhole(argument, &waiver); err != nil {
			return err
		}
		var answer Answer
		if err := n.Call(context.Background(), func() { answer = waive(waiver.Witnesses) }); err != nil {
			return err
		}
		for _, chain := range n.Net.Current().Running {
			if _, isListed := n.Net.CurrentTopology().Node(chain.Name); !isListed {
				answer.Unlisted = append(answer.Unlisted, chain.Name)
			}
		}
		return protobuf.Write(w, &answer)
	})
}
