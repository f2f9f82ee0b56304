package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

// addChain is the command with which the operator lets a seventh rollup join.
const addChain = "admin add-chain skerry --chain-id 7007 --slot-ms 250"

func (s *demo) rollupJoins(ctx context.Context) error {
	s.printf("Skerry wants a block every 250 ms. The operator runs: keelhaul %s", addChain)
	self, err := os.Executable()
	if err != nil {
		return err
	}
	began := time.Now()
	command := exec.CommandContext(ctx, self, append(strings.Fields(addChain), "--dir", s.dir)...)
	if _, hasJoined := s.keelhaul.Network().Chain("skerry"); hasJoined {
		s.printf("An earlier demo in this directory has done so already.")
	} else if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	if s.chains[1], err = s.keelhaul.Chain(ctx, "skerry"); err != nil {
		return err
	}
	r, _, err := s.swap(ctx)
	if err != nil {
		return err
	}
	s.printf("%.1f s later, with no node or client restarted, Carol holds a promise for a swap on Ferrow and Skerry:",
		time.Since(began).Seconds())
	s.printPromise(r)
	if err := errors.Join(s.checkInclusion(ctx, r, 1), s.checkInclusion(ctx, r, 0)); err != nil {
		return err
	}
	verdict, err := s.verdict(ctx, r, client.Honored)
	if err == nil {
		s.printf("The oracle's verdict, in settlement block %d: honored.", verdict.SettlementBlock)
	}
	return err
}
