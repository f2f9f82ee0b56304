package execution

import "github.com/keelhaul/keelhaul/internal/core/evm/engineapi"

// Progress implements engineapi.MethodProgress. A leg that has run on a forecast may be slow only when it runs again, so it does not count.
func (e *Engine) Progress(_ engineapi.None, progress *engineapi.Progress) error {
	pending, err := e.pendingState()
	if err != nil {
		return err
	}
	*progress = engineapi.Progress{}
	for i, count := range pending.certain {
		var gas uint64
		for _, o := range pending.outcomes[i][:count] {
			if len(o.leg.Raw) > 0 {
				gas += o.tx.Gas()
			}
		}
		(*progress)[pending.headers[i+1].Number.Uint64()] = gas
	}
	return nil
}
