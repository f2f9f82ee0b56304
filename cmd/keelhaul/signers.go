package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
)

// signingKeys has the addresses of the keys of a sequencer that is being removed, and those of the others.
type signingKeys struct{ leaving, staying []common.Address }

// findSigningKeys asks both the directory and the nodes, which differ during a change of key.
func (s *settlementClient) findSigningKeys(ctx context.Context, leaving string) (keys signingKeys) {
	reported := monitor.New(s.Network, 2*time.Second).Signers(ctx)
	for _, name := range s.Names(config.Sequencer) {
		if name != leaving {
			keys.staying = slices.Concat(keys.staying, s.SignersOf(name), reported[name])
		}
	}
	keys.leaving = without(slices.Concat(s.SignersOf(leaving), reported[leaving]), keys.staying)
	return keys
}

func without(all, unwanted []common.Address) []common.Address {
	return slices.DeleteFunc(all, func(a common.Address) bool { return slices.Contains(unwanted, a) })
}

// checkNoOtherSigner fails if a key is active that no remaining sequencer has, since a removed machine may hold it.
func (s *settlementClient) checkNoOtherSigner(ctx context.Context, staying []common.Address) error {
	active, err := s.activeSigners(ctx)
	if err != nil {
		return fmt.Errorf("the active signers could not be checked; repeat this command: %w", err)
	}
	if others := without(active, staying); len(others) > 0 {
		return fmt.Errorf("the signers %v are still active, and may be the removed machine's, since no other sequencer has them; "+
			"run keelhaul collateral retire-signer", others)
	}
	return nil
}

// addSigner registers a sequencer's signing key, unless that has been done.
func addSigner(ctx context.Context, configDir, sequencer string) error {
	s, err := (&settlementFlags{configFlags{Config: configDir}}).connect()
	if err != nil {
		return err
	}
	key, err := s.SigningKey(sequencer)
	if err != nil {
		return err
	}
	return s.changeSigner(ctx, crypto.PubkeyToAddress(key.PublicKey), record.AddSigner)
}

// changeSigner registers or retires a signing key, unless that has been done.
func (s *settlementClient) changeSigner(ctx context.Context, address common.Address, kind record.OperatorTxKind) error {
	isDone := func() bool {
		active, err := s.activeSigners(ctx)
		return err == nil && slices.Contains(active, address) == (kind == record.AddSigner)
	}
	if isDone() {
		if kind == record.RetireSigner {
			note(s.Network, discarding(address))
		}
		return nil
	}
	// The transaction of a command that was interrupted may get there first.
	if err := s.sendNext(ctx, &record.OperatorTx{Kind: kind, Signer: address}); err != nil && !isDone() {
		return err
	}
	return nil
}

func (s *settlementClient) activeSigners(ctx context.Context) ([]common.Address, error) {
	type retiredSigner struct{ Address common.Address }
	var listed []common.Address
	var retired []retiredSigner
	err := cmp.Or(s.call(ctx, &listed, "keelhaul_getSigners"), s.call(ctx, &retired, "keelhaul_getRetiredSigners"))
	return slices.DeleteFunc(listed, func(a common.Address) bool { return slices.Contains(retired, retiredSigner{a}) }), err
}

// isSpareSigner reports whether this directory has drawn a key that neither the record nor a sequencer's file has now.
func (s *settlementClient) isSpareSigner(ctx context.Context, address common.Address) bool {
	notes, errOfNotes := s.ReadNotes(disk.OS)
	inUse, err := s.SignersInUse(disk.OS)
	if cmp.Or(errOfNotes, err) != nil || !slices.Contains(notes.Signers, address) || slices.Contains(inUse, address) {
		return false
	}
	var listed []common.Address
	return s.call(ctx, &listed, "keelhaul_getSigners") == nil && !slices.Contains(listed, address)
}

func discarding(address common.Address) func(*config.Notes) {
	return func(n *config.Notes) { n.Discarded = append(without(n.Discarded, []common.Address{address}), address) }
}
