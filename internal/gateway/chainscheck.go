package gateway

import (
	"context"
	"errors"
	"sync"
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
	// maxChainsQuestions bounds the calls that wait for the next answer.
	maxChainsQuestions = 4096
)

// A chainsCheck asks settlement for the version of the list of chains, once for all the calls that wait.
type chainsCheck struct {
	network *config.Network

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
