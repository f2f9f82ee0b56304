package client

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// OpenPromises are a sender's promises that have no verdict.
type OpenPromises struct {
	// Receipts are verified, and in the order of their sequence numbers.
	Receipts []*promise.Receipt
	// Since is zero unless an override or a recovery may have lost promises from before that time. None of those is in flight.
	Since time.Time
}

// OpenPromises returns the promises of which an address has signed a leg, and that have no verdict. A program that restarts learns
// from it what it has in flight. Every receipt that any gateway gave before the call is in the result, or has its verdict.
func (c *Client) OpenPromises(ctx context.Context, sender common.Address) (open OpenPromises, err error) {
	query := map[string]any{"sender": sender}
	accept := func(text json.RawMessage) error {
		page, err := fastjson.ParseBytes(text)
		if err != nil || !page.Exists("receipts") || !page.Exists("next") {
			return errors.New("it is no page of open promises")
		}
		longer, in := open, members{Value: page}
		if since := in.time("sinceMs"); since.UnixMilli() > 0 {
			longer.Since = since
		}
		for _, v := range page.GetArray("receipts") {
			r, err := c.readSigned(ctx, v)
			if err != nil {
				return err
			}
			longer.Receipts = append(longer.Receipts, r)
		}
		if in.err != nil {
			return in.err
		}
		if open, query = longer, nil; page.GetObject("next") != nil {
			query = map[string]any{"sender": sender, "cursor": json.RawMessage(page.Get("next").MarshalTo(nil))}
		}
		return nil
	}
	m := method{name: "keelhaul_getOpenPromises", ifUnanswered: ErrUnavailable, limits: historyLimits}
	for query != nil {
		if err := c.gateways.callOne(ctx, m, accept, query); isBusy(err) && ctx.Err() == nil {
			rpcclient.Sleep(ctx, roundBackoff)
		} else if err != nil {
			return OpenPromises{}, err
		}
	}
	return open, nil
}
