// Package waiver carries the operator's leave to hold a unanimous election without some witnesses.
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

// waiverTransfer names the transfer that takes a Waiver, and returns a waiverAnswer.
const waiverTransfer = "waiver"

// A Waiver is the operator's word that some witnesses know nothing which the replicas' logs lack. It holds only for the
// unanimous election that is under way.
type Waiver struct {
	Witnesses []string `pb:"1"`
}

type waiverAnswer struct {
	HasLeader bool     `pb:"1"`
	Unlisted  []string `pb:"2"` // see UnlistedChains
}

// Send sends the waiver to a replica, and reports whether that replica has a leader, and so had no use for it.
func (w Waiver) Send(ctx context.Context, operator *transport.Transport, to string) (hasLeader bool, err error) {
	answer, err := w.send(ctx, operator, to)
	return answer.HasLeader, err
}

// UnlistedChains asks a replica for the running chains that its network.toml lacks, as after an interrupted add-chain.
func UnlistedChains(ctx context.Context, operator *transport.Transport, of string) ([]string, error) {
	answer, err := Waiver{}.send(ctx, operator, of)
	return answer.Unlisted, err
}

func (w Waiver) send(ctx context.Context, operator *transport.Transport, to string) (answer waiverAnswer, err error) {
	read := func(in *bufio.Reader) error { return protobuf.Read(in, &answer) }
	err = operator.Fetch(ctx, to, waiverTransfer, protobuf.Encode(&w), read)
	return answer, err
}

// Offer makes a node take the operator's waivers while its replica has no leader. Both functions run on the
// event loop.
func Offer(n *node.Node, leader func() string, waive func(witness string)) {
	n.Transport.Offer(waiverTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		if asker.Name != config.OperatorName {
			return transport.ErrForbidden
		}
		var waiver Waiver
		if err := protobuf.DecodeWhole(argument, &waiver); err != nil {
			return err
		}
		var answer waiverAnswer
		for _, chain := range n.Net.Current().Running {
			if _, isListed := n.Net.CurrentTopology().Node(chain.Name); !isListed {
				answer.Unlisted = append(answer.Unlisted, chain.Name)
			}
		}
		err := n.Call(context.Background(), func() {
			if answer.HasLeader = leader() != ""; answer.HasLeader {
				return
			}
			for _, witness := range waiver.Witnesses {
				waive(witness)
			}
		})
		if err != nil {
			return err
		}
		return protobuf.Write(w, &answer)
	})
}
