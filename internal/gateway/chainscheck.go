package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
)

// A gateway learns of new chains from the sequencers, who may be behind the record after an outage. So it says that
// there is no such chain only once settlement has confirmed its list. It does not adopt a later list, because the
// sequencers would take a frame for a chain that they lack for a false one.

const (
	// chainsCheckTimeout bounds one question to settlement, and chainsCheckPause is the least time between two.
	chainsCheckTimeout, chainsCheckPause = 2 * time.Second, 20 * time.Millisecond
	// leaderSilence is how long after a heartbeat its list of chains counts as present.
	leaderSilence = 500 * time.Millisecond
	// maxChainsQuestions bounds the calls that wait for the next answer.
	maxChainsQuestions = 4096
)

// A chainsCheck asks settlement for the version of the list of chains, once for all the calls that wait.
type chainsCheck struct {
	network *config.Network
	// latest is the list that settlement last gave, or nil.
	latest atomic.Pointer[genesis.Registry]

	mu        sync.Mutex
	waiting   []chainsQuestion
	isRunning bool
}

type chainsQuestion struct {
	version uint64
	answer  func(isConfirmed bool)
}

// ask calls answer, on any goroutine, with whether rules are known to have every chain that is in the record now.
func (c *chainsCheck) ask(rules *genesis.Genesis, answer func(isConfirmed bool)) {
	c.mu.Lock()
	if len(c.waiting) == maxChainsQuestions {
		c.mu.Unlock()
		answer(false)
		return
	}
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, chainsQuestion{rules.RegistryVersion, answer})
	if !c.isRunning {
		c.isRunning = true
		go c.run()
	}
}

// await is ask for a caller that may block.
func (c *chainsCheck) await(ctx context.Context, rules *genesis.Genesis) (isConfirmed bool) {
	answered := make(chan bool, 1)
	c.ask(rules, func(answer bool) { answered <- answer })
	fairqueue.Wait(ctx, func() { isConfirmed = <-answered })
	return isConfirmed
}

func (c *chainsCheck) run() {
	for questions := c.take(); len(questions) > 0; questions = c.take() {
		ctx, cancel := context.WithTimeout(context.Background(), chainsCheckTimeout)
		latest, err := registry.Read(ctx, c.network)
		cancel()
		if err == nil {
			c.latest.Store(latest)
		}
		for _, q := range questions {
			q.answer(err == nil && q.version >= latest.Version)
		}
		time.Sleep(chainsCheckPause)
	}
}

// take returns the waiting questions. If there are none, run must end.
func (c *chainsCheck) take() (questions []chainsQuestion) {
	c.mu.Lock()
	defer c.mu.Unlock()
	questions, c.waiting, c.isRunning = c.waiting, nil, len(c.waiting) > 0
	return questions
}

// presentChains returns the rules with the chains that clients are told of. A gateway that hears no leader may lack one.
func (g *gateway) presentChains(ctx context.Context) *genesis.Genesis {
	rules := g.node.Net.Current()
	if heard := g.pipeline.Heard(); heard == nil || time.Since(heard.At) < leaderSilence {
		return rules
	}
	return g.chainsCheck.newest(ctx, rules)
}

// newest returns the rules with settlement's chains, unless settlement is slow to name them.
func (c *chainsCheck) newest(ctx context.Context, rules *genesis.Genesis) *genesis.Genesis {
	asking, answered := context.WithTimeout(ctx, leaderSilence)
	c.ask(rules, func(bool) { answered() })
	fairqueue.Wait(ctx, func() { <-asking.Done() })
	if latest := c.latest.Load(); latest != nil && latest.Version > rules.RegistryVersion {
		return rules.With(latest)
	}
	return rules
}

// refuseUnder ends the first step of an Ordered method with an error that was found under rules.
func (g *gateway) refuseUnder(rules *genesis.Genesis, err error) (jsonrpc.Start, error) {
	if !errors.Is(err, refusal.UnknownChain) {
		return nil, err
	}
	return func(reply jsonrpc.Reply) {
		g.chainsCheck.ask(rules, func(isConfirmed bool) {
			if !isConfirmed {
				err = errChainsNotKnown
			}
			g.metrics.count(err)
			reply(nil, err)
		})
	}, nil
}
