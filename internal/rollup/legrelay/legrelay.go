// Package legrelay takes legs to a chain's node that reaches no sequencer, by way of a node that reaches both: a member of
// settlement, or the chain's other node. Without it, a partition would break promises, and the chain's surety would pay for
// them. The sequencer signs what it sends, so the relay can withhold legs, and cannot forge any. See protocol.RelayedLegsTransfer.
package legrelay

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

const (
	// Interval is how often a node may ask.
	Interval = 250 * time.Millisecond
	// sequencerTimeout bounds a relay's wait for the sequencers, and twice that the asker's wait for a relay.
	sequencerTimeout = 1500 * time.Millisecond
)

// A Transport is a transport.Transport.
type Transport interface {
	Offer(name string, transfer transport.Transfer)
	Fetch(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error
}

// Supply makes a sequencer answer the relays, with what overdue returns.
func Supply(
	t Transport, network *config.Network, self *config.Identity, overdue func(*protocol.WantOverdueLegs) (*protocol.OverdueLegs, error),
) {
	t.Offer(protocol.RelayedLegsTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		want := new(protocol.WantOverdueLegs)
		if err := protobuf.Decode(argument, want); err != nil {
			return err
		}
		if asker.Role != config.Settlement && !isNodeOf(network, asker, want.ChainID) {
			return transport.ErrForbidden
		}
		if len(want.Key) > 0 && !isKeyOfChain(network, self, want) {
			return transport.ErrForbidden
		}
		legs, err := overdue(want)
		if err == nil && len(want.Key) > 0 {
			legs, err = encrypt(want.Key, legs)
		}
		if err != nil {
			return err
		}
		signed := &protocol.SignedLegs{Encoded: protobuf.Encode(legs)}
		signed.Certificate, signed.Signature = self.Sign(signed.Text(network.Genesis.Hash(), want))
		return protobuf.Write(w, signed)
	})
}

func isNodeOf(network *config.Network, n config.Node, chainID uint64) bool {
	rules := network.Current()
	chain := rules.ChainByID(chainID)
	return chain >= 0 && n.Role == config.ChainRole && n.ChainName() == rules.Chains[chain].Name
}

var errTooSoon = errors.New("this node has only just asked")

// Relay makes a node pass each question of a chain's node on to all sequencers, and their answers back.
func Relay(t Transport, network *config.Network) {
	var askedAt sync.Map // a time.Time for the name of each asker
	t.Offer(protocol.RelayedLegsTransfer, func(asker config.Node, argument []byte, w io.Writer) error {
		var want protocol.WantOverdueLegs
		if protobuf.Decode(argument, &want) != nil || !isNodeOf(network, asker, want.ChainID) {
			return transport.ErrForbidden
		}
		if last, hasAsked := askedAt.Load(asker.Name); hasAsked && time.Since(last.(time.Time)) < Interval/2 {
			return errTooSoon
		}
		askedAt.Store(asker.Name, time.Now())
		return askAll(t, network.CurrentTopology().Names(config.Sequencer), argument, w.(flushWriter))
	})
}

type flushWriter interface {
	io.Writer
	Flush() error
}

// askAll writes each sequencer's answer as it comes, since any of them may be silent or behind.
func askAll(t Transport, sequencers []string, argument []byte, w flushWriter) error {
	ctx, cancel := context.WithTimeout(context.Background(), sequencerTimeout)
	defer cancel()
	answers := make(chan *protocol.SignedLegs, len(sequencers))
	for _, name := range sequencers {
		go func() {
			signed := new(protocol.SignedLegs)
			read := func(in *bufio.Reader) error { return protobuf.Read(in, signed) }
			if t.Fetch(ctx, name, protocol.RelayedLegsTransfer, argument, read) != nil {
				signed = nil
			}
			answers <- signed
		}()
	}
	for range sequencers {
		if signed := <-answers; signed != nil {
			if err := errors.Join(protobuf.Write(w, signed), w.Flush()); err != nil {
				return err
			}
		}
	}
	return nil
}

// Fetch asks a relay for a chain's legs after a cursor, and passes each answer that a sequencer has signed to take.
func Fetch(
	ctx context.Context, t Transport, network *config.Network, self *config.Identity, relay string,
	chainID uint64, from protocol.Cursor, take func(*protocol.OverdueLegs),
) error {
	ctx, cancel := context.WithTimeout(ctx, 2*sequencerTimeout)
	defer cancel()
	want := &protocol.WantOverdueLegs{ChainID: chainID, From: from, Nonce: rand.Uint64()}
	key, err := addKey(network, self, want)
	if err != nil {
		return err
	}
	return t.Fetch(ctx, relay, protocol.RelayedLegsTransfer, protobuf.Encode(want), func(in *bufio.Reader) error {
		for range network.CurrentTopology().Names(config.Sequencer) {
			var signed protocol.SignedLegs
			if err := protobuf.Read(in, &signed); err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			signer, err := self.SignerOf(signed.Text(network.Genesis.Hash(), want), signed.Certificate, signed.Signature)
			if err != nil || signer.Role != config.Sequencer {
				return fmt.Errorf("%w: %w", ErrForged, cmp.Or(err, fmt.Errorf("%s has", signer.Name)))
			}
			legs := new(protocol.OverdueLegs)
			if err := protobuf.Decode(signed.Encoded, legs); err != nil {
				return err
			}
			if len(legs.Encrypted) > 0 {
				if legs, err = decrypt(key, legs.Encrypted); err != nil {
					return fmt.Errorf("%w: %w", ErrForged, err)
				}
			}
			take(legs)
		}
		return nil
	})
}

// ErrForged is wrapped by the error of a Fetch whose relay has sent a false answer.
var ErrForged = errors.New("no sequencer has signed the relayed legs")
