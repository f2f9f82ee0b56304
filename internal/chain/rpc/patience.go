package rpc

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// provingCurrency returns methods that wait for a currencyProof before they run, while the chain has a standby.
func (a *api) provingCurrency(methods jsonrpc.Methods) jsonrpc.Methods {
	current := jsonrpc.Methods{}
	for name, method := range methods {
		if current[name] = method; name == "eth_syncing" || name == "eth_chainId" || name == "keelhaul_mergeFilter" {
			continue
		}
		current[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			if a.chain.TwinMayBeAhead() {
				if err := a.awaitCurrency(ctx); err != nil {
					return nil, err
				}
			}
			return method(ctx, p)
		}
	}
	return current
}

func (a *api) awaitCurrency(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, machine.CurrencyWait)
	defer cancel()
	var proven <-chan struct{}
	if err := a.readState(ctx, func(*machine.State) { proven = a.chain.JoinProof() }); err != nil {
		return err
	}
	var err error
	fairqueue.Wait(ctx, func() {
		select {
		case <-proven:
		case <-ctx.Done():
			err = refusal.Unavailable.Because("this node of %s may be behind the other one", a.rules.Name)
		}
	})
	return err
}

// awaitingRepair returns methods that wait a moment for the repair of the history, where the given ones would refuse.
func (a *api) awaitingRepair(methods jsonrpc.Methods) jsonrpc.Methods {
	patient := jsonrpc.Methods{}
	for name, method := range methods {
		patient[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			result, err := method(ctx, p)
			if err == a.history.ErrRepairing && a.awaitRepair(ctx) {
				return method(ctx, p)
			}
			return result, err
		}
	}
	return patient
}

// awaitRepair reports whether the history is repaired within showWait. Only maxPatientReads reads wait.
func (a *api) awaitRepair(ctx context.Context) bool {
	defer a.patientReads.Add(-1)
	mayWait, deadline := a.patientReads.Add(1) <= maxPatientReads, time.Now().Add(a.showWait)
	for mayWait && !a.history.IsRepaired() && ctx.Err() == nil && time.Now().Before(deadline) {
		fairqueue.Wait(ctx, func() { time.Sleep(showPollInterval) })
	}
	return a.history.IsRepaired()
}
