package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// This file records and judges the topic sequenced (G53). It follows one chain, so that it is cheap at any load.

// streamSilence is how long the reader waits for a notification before it turns to the next gateway.
const streamSilence = 3 * time.Second

const maxNotificationBytes = 1 << 20

// A Stream is what one subscriber to a chain's promises received, over all its connections.
type Stream struct {
	ChainID   number
	Sequences []number
	Next      number // is where the subscriber would resume
}

// followStream reads the stream from one gateway after another, until ctx ends or a gateway refuses it for good.
func (r *recorder) followStream(ctx context.Context) {
	for attempt := 0; sleep(ctx, 100*time.Millisecond); attempt++ {
		err := r.readStream(ctx, r.Gateways[attempt%len(r.Gateways)])
		if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Data.Reason == "pruned" {
			r.noteUnfinished(fmt.Errorf("the stream could not be resumed at %s: %w", timeOfDay(time.Now()), err))
			return
		}
	}
}

// readStream records the stream of one connection, and returns the error that ended it.
func (r *recorder) readStream(ctx context.Context, url string) error {
	stream := &r.recording.Stream // Only this goroutine changes it.
	options := map[string]any{"chainId": stream.ChainID, "progress": true}
	if stream.Next > 0 {
		options["from"] = stream.Next
	}
	return subscribe(ctx, url, "sequenced", options, func(result struct {
		Next    number
		Promise *struct{ Sequence number }
	}) {
		r.locked(func() {
			stream.Next = max(stream.Next, result.Next)
			if p := result.Promise; p != nil {
				stream.Sequences, stream.Next = append(stream.Sequences, p.Sequence), p.Sequence+1
			}
		})
	})
}

// subscribe passes each notification of a topic to take, and returns the error that ended the connection.
func subscribe[T any](ctx context.Context, url, topic string, options any, take func(T)) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	silence := time.AfterFunc(streamSilence, hangUp)
	defer silence.Stop()
	conn, _, err := websocket.Dial(ctx, url, nil)
	if err != nil {
		return err
	}
	defer conn.CloseNow()
	conn.SetReadLimit(maxNotificationBytes)
	err = wsjson.Write(ctx, conn, rpcRequest("keelhaul_subscribe", topic, options))
	for err == nil {
		var m struct {
			Error  *Refusal
			Params struct {
				Error  *Refusal
				Result *T
			}
		}
		if err := wsjson.Read(ctx, conn, &m); err != nil {
			return err
		}
		for _, refusal := range []*Refusal{m.Error, m.Params.Error} {
			if refusal != nil {
				return refusal
			}
		}
		if silence.Reset(streamSilence); m.Params.Result != nil {
			take(*m.Params.Result)
		}
	}
	return err
}

// awaitStream waits until the stream has passed every promise that is in the record now.
func (r *recorder) awaitStream(ctx context.Context) error {
	latest, err := await[SettlementBlock](ctx, r.Settlement, "keelhaul_getSettlementBlock", "latest")
	for next := number(0); err == nil && next < latest.FirstSequence+latest.StatementCount; {
		if !sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the stream stopped before promise %d", next)
		}
		r.locked(func() { next = r.recording.Stream.Next })
	}
	return err
}

// checkStream checks that the stream's numbers rise, and that from its first on, it has exactly those of the recorder's
// promises that name its chain.
func (j *judge) checkStream() {
	sequences := j.Stream.Sequences
	if len(sequences) == 0 {
		return
	}
	for i, sequence := range sequences[1:] {
		j.expect(wholeStream, sequence > sequences[i], "promise %d came after %d", sequence, sequences[i])
	}
	for _, h := range j.promised {
		if p := &h.receipt.Promise; p.Sequence >= sequences[0] {
			_, wasSent := slices.BinarySearch(sequences, p.Sequence)
			isOnChain := slices.ContainsFunc(p.Legs, func(l Leg) bool { return l.ChainID == j.Stream.ChainID })
			j.expect(wholeStream, wasSent == isOnChain, "promise %d, received at %s, is in the stream: %t",
				p.Sequence, timeOfDay(h.received), wasSent)
		}
	}
}
