package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
)

// This file has the script of the schedule "final", whose network is public, and sets that network up.

const (
	// evmChain runs contracts. haltedChain is the only chain that loses both of its nodes.
	evmChain, haltedChain = "wharf", "otterby"
	// publicSenders is the number of the recorder's accounts, the steady senders' included.
	publicSenders = 64
)

// finalActs give a node of every role each of six faults: kill, pause, starve, partition, rewind and wipe. No act but
// the halt of haltedChain harms two nodes that stand in for each other. Disks are lost early, while they are quick to fill.
var finalActs = []act{
	{harm("kill", "leader", 2), harm("wipe", "oracle-1", 1), harm("wipe", evmChain, 1), harm("kill", "gateway-1", 3)},
	{harm("wipe", settlementLeader, 1), harm("rewind", "follower", 1), harm("wipe", "ferrow", 1)},
	{harm("rewind", "settlement-2", 1), harm("rewind", "oracle-2", 1), harm("wipe", evmChain+".engine", 1), harm("rewind", "quay", 1)},
	{harm("wipe", "leader", 1), harm("rewind", evmChain+".standby", 1), harm("wipe", "gateway-2", 2), harm("wipe", "tallis.standby", 1)},
	{ // The halt outlasts the deadlines, so promises break, and are paid. Meanwhile the operator's key is replaced.
		harm("kill", haltedChain+","+haltedChain+".standby", 40),
		after(4, (*player).replaceOperator), after(4.4, harm("kill", "leader", 1)),
		after(18, harm("starve", "leader", 6)), after(18, harm("starve", "oracle-1", 6)), after(18, harm("starve", "brindle", 6)),
		after(30, harm("kill", settlementLeader, 2)), after(30, harm("kill", "oracle-2", 2)),
	},
	{harm("partition", "leader", 4), harm("partition", "oracle-1", 4), harm("partition", "almsgate", 4)},
	{harm("partition", settlementLeader, 4), harm("partition", "gateway-1", 4), harm("partition", evmChain, 4)},
	{harm("pause", "leader", 3), harm("pause", "oracle-2", 4), harm("pause", "ferrow", 4), harm("pause", evmChain+".engine", 4)},
	{harm("pause", settlementLeader, 3), harm("pause", "gateway-2", 3), harm("pause", evmChain, 4), harm("kill", "quay", 3)},
	{harm("starve", "follower", 5), harm("starve", settlementLeader, 5), harm("starve", "gateway-1", 5), harm("starve", evmChain+".engine", 5)},
	{harm("rewind", "leader", 1), harm("kill", evmChain+".engine", 3), harm("rewind", "gateway-1", 1), harm("pause", "brindle.standby", 4)},
	{harm("partition", "follower", 4), harm("kill", evmChain, 3), harm("partition", "ferrow.standby", 4)},
}

// playFinal plays the script, from the given second of the load. It ends with the death of all sequencers and members.
func (p *player) playFinal(second float64) error {
	p.sleepUntil(second)
	outage := act{harm("kill", "sequencers", 1), harm("kill", "settlement", 1), harm("kill", "oracle-1", 1)}
	return p.playActs(slices.Concat(finalActs, []act{calmAct, outage, calmAct})...)
}

// harm returns the step in which the host injects a fault. A target is as for find, or "sequencers" or "settlement" for
// all of a role, and commas join targets.
func harm(do, targets string, seconds float64) step {
	return func(p *player) error {
		var victims []*process
		name := targets
		for target := range strings.SplitSeq(targets, ",") {
			if role, isRole := map[string]string{"sequencers": "sequencer", "settlement": "settlement"}[target]; isRole {
				victims = slices.DeleteFunc(slices.Clone(p.host.processes), func(v *process) bool { return v.Role != role })
				continue
			}
			n, err := p.find(target)
			if err != nil {
				return err
			}
			if victims = append(victims, p.host.named(n.Name)); target == targets {
				name = n.Name
			}
		}
		length := time.Duration(seconds * float64(time.Second))
		return p.note(do, name, func() error { return each(victims, func(v *process) error { return p.host.harm(v, do, length) }) })
	}
}

// publicFlags makes the keys of the player's clients, and returns the flags with which `keelhaul init` funds them and
// gives each chain a standby. The first key is that of `check evm`.
func (p *player) publicFlags() []string {
	flags := []string{"--standbys=127.0.0.1"}
	for range 1 + publicSenders {
		key := newKey()
		p.keys = append(p.keys, hexutil.Encode(crypto.FromECDSA(key)))
		flags = append(flags, fmt.Sprintf("--alloc=%s=100", crypto.PubkeyToAddress(key.PublicKey)))
	}
	return flags
}

// startHost starts the public network, and keeps its disks.
func (p *player) startHost() (err error) {
	if p.host, err = newHost(p.keelhaul, p.networkDir, []string{evmChain}); err != nil {
		return err
	}
	if err := errors.Join(run("ip", "link", "set", "lo", "up"), each(p.host.processes, p.host.start), p.awaitReady()); err != nil {
		return err
	}
	for _, process := range p.host.processes {
		if err := p.host.keepDisk(process); err != nil {
			return err
		}
	}
	return p.awaitHealth()
}

// runEVMClients runs the clients of `check evm` until the context loading ends, and saves their recording.
func (p *player) runEVMClients(loading context.Context) error {
	r, err := newEVMRecorder(loading, p.urls("gateways"), crypto.ToECDSAUnsafe(common.FromHex(p.keys[0])), 4)
	if err != nil {
		return err
	}
	return errors.Join(r.run(loading), writeJSON(filepath.Join(p.outDir, evmRecordingFile), &r.EVMRecording))
}

// replaceOperator replaces the operator's key. The new key must then give orders and get the fees, and the old one neither.
func (p *player) replaceOperator() error {
	return p.note("set-operator", "", func() error {
		before := filepath.Join(p.networkDir, "config-before")
		made, err := exec.Command(p.keelhaul, "key", "operator", "--config", p.configDir()).Output()
		if err := errors.Join(err, os.CopyFS(before, os.DirFS(p.configDir()))); err != nil {
			return err
		}
		var genesis struct{ Operator common.Address }
		text, err := os.ReadFile(filepath.Join(before, "genesis.json"))
		if err := errors.Join(err, json.Unmarshal(text, &genesis)); err != nil {
			return err
		}
		successor := regexp.MustCompile(`0x[0-9a-fA-F]{40}`).FindString(string(made))
		if err := os.Remove(filepath.Join(before, "keys", "operator.signer."+successor)); err != nil {
			return err
		}
		if err := run(p.keelhaul, "admin", "--config", p.configDir(), "set-operator", successor); err != nil {
			return err
		}
		addSigner := func(config string) error {
			return run(p.keelhaul, "collateral", "add-signer", crypto.PubkeyToAddress(newKey().PublicKey).Hex(), "--config", config)
		}
		if addSigner(before) == nil {
			return errors.New("the old key has given an order")
		}
		return errors.Join(addSigner(p.configDir()), p.checkFees(genesis.Operator, common.HexToAddress(successor)))
	})
}

// checkFees requires that, on a chain of each kind, the fees of some blocks go to the present operator alone.
func (p *player) checkFees(former, present common.Address) (err error) {
	const someBlocks = 8 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	read := func(address common.Address) (balances []*big.Int) {
		for _, chain := range []string{"ferrow", evmChain} {
			balance, readErr := await[*hexutil.Big](ctx, []string{p.urls("gateways")[0] + "/chain/" + chain}, "eth_getBalance", address, "latest")
			balances, err = append(balances, balance.ToInt()), errors.Join(err, readErr)
		}
		return balances
	}
	time.Sleep(someBlocks)
	formerHad, presentHad := read(former), read(present)
	time.Sleep(someBlocks)
	formerHas, presentHas := read(former), read(present)
	for i := 0; i < len(formerHad) && err == nil; i++ {
		if formerHas[i].Cmp(formerHad[i]) != 0 || presentHas[i].Cmp(presentHad[i]) <= 0 {
			err = fmt.Errorf("the old key went from %v to %v, and the new one from %v to %v", formerHad, formerHas, presentHad, presentHas)
		}
	}
	return err
}

// onlyTheHaltBreaks requires that only legs on haltedChain have missed, for its halt, and that some have.
func onlyTheHaltBreaks(e *evidence) (bool, string) {
	var halts []fault
	for _, f := range e.allFaults() {
		if strings.HasPrefix(f.Target, haltedChain+",") {
			f.Target = haltedChain
			halts = append(halts, f)
		}
	}
	unexcused := unexcusedMisses(e.allMisses(), halts)
	return len(unexcused) == 0 && e.brokenPromises() > 0, fmt.Sprintf("%d broken; unexcused misses: %v", e.brokenPromises(), unexcused)
}
