package rpc

import (
	"bufio"
	"context"
	"net/http"
	"path/filepath"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// genesisServer returns the handler that gives anyone the file from which stock geth makes an EVM chain's block 0. Without that,
// nobody else could execute the chain's blocks.
func genesisServer(s *Source) func(http.ResponseWriter, *http.Request) error {
	derived := sync.OnceValue(func() []byte { return evm.GenesisFile(s.CurrentRules(), s.CurrentRules().ChainByID(s.Rules.ChainID)) })
	return func(w http.ResponseWriter, _ *http.Request) (err error) {
		if !s.Rules.IsEVM() {
			http.Error(w, "this chain has no EVM", http.StatusNotFound)
			return nil
		}
		if s.Rules.BroughtNumber > 0 {
			http.Error(w, "this chain has joined at a later block than 0, at which stock geth cannot start", http.StatusNotFound)
			return nil
		}
		w.Header().Set("Content-Type", "application/json")
		out := timedWriter{w, context.Background()}
		if !s.Rules.HasBroughtState() {
			_, err = out.Write(derived())
			return err
		}
		err = disk.ReadFile(filepath.Join(s.ImportDir, engineapi.GenesisFile), func(in *bufio.Reader) error {
			_, err := in.WriteTo(out)
			return err
		})
		if copies.IsLost(err) {
			http.Error(w, "this node lacks the chain's first state; its operator can repeat keelhaul admin add-chain, and ship the result", http.StatusNotFound)
			return nil
		}
		return err
	}
}
