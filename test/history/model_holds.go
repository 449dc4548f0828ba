package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// modelHold is a hold that was placed.
type modelHold struct {
	request *api.Transfer
	// changes begins with the hold's own event.
	changes []holdChange
	// counted is its part in the daily sum that its payer has at restartCount.
	counted      uint64
	restartCount int
}

// holdChange has what a hold reserves after event.
type holdChange struct {
	event    *api.TransferEvent
	reserved uint64
}

func getHoldKey(request *api.Transfer) operationKey {
	return operationKey{request.From, request.HoldId}
}

// getReservedBefore returns 0 if the hold is not open then. h may be nil.
func (h *modelHold) getReservedBefore(event *api.TransferEvent) (reserved uint64) {
	for index := 0; h != nil && index < len(h.changes) && compareEvents(h.changes[index].event, event) < 0; index++ {
		reserved = h.changes[index].reserved
	}
	return reserved
}

func (h *modelHold) getReservedAt(height uint64) uint64 {
	return h.getReservedBefore(&api.TransferEvent{Height: height, Position: math.MaxUint32})
}

// hasReservedSince reports whether the hold has reserved amount at height or later.
func (h *modelHold) hasReservedSince(height, amount uint64) bool {
	return h.getReservedAt(height) == amount ||
		slices.ContainsFunc(h.changes, func(change holdChange) bool { return change.event.Height > height && change.reserved == amount })
}

// resolveDebit returns request as its payer's funds and limits see it: an increase is a hold, and a final sweep has the amount
// that it paid.
func (m *model) resolveDebit(request *api.Transfer, event *api.TransferEvent) *api.Transfer {
	switch reserved := m.holds[getHoldKey(request)].getReservedBefore(event); {
	case request.Kind == api.Kind_KIND_ADJUST_HOLD && reserved != 0 && request.Amount > reserved:
		return &api.Transfer{Kind: api.Kind_KIND_HOLD, From: request.From, Amount: request.Amount - reserved}
	case request.GetUpTo() && event.Status == api.Status_STATUS_FINAL:
		request = proto.CloneOf(request)
		request.Amount = min(request.Amount, event.Transfer.Amount)
	}
	return request
}

// increaseHold follows addDailyDebit. isReleasable says whether the unused part will leave the daily sum.
func (m *model) increaseHold(hold *modelHold, event *api.TransferEvent, amount uint64, isReleasable bool) {
	version := m.addVersion(hold.request.From, event.Height)
	version.held += int64(amount)
	hold.changes = append(hold.changes, holdChange{event, hold.getReservedBefore(event) + amount})
	if !version.hasDailyLimit || !isReleasable {
		return
	}
	if hold.restartCount != version.restartCount {
		hold.counted, hold.restartCount = 0, version.restartCount
	}
	hold.counted += amount
}

func (m *model) expireHold(event *api.TransferEvent, executedAt time.Time) (err error) {
	if hold := m.holds[getHoldKey(event.Transfer)]; hold != nil && !isExpired(hold.request, executedAt) {
		err = fmt.Errorf("hold {%v} has not expired at %v", hold.request, executedAt)
	}
	return cmp.Or(err, m.changeHold(event, 0))
}

// changeHold applies a capture, a void, an adjustment or an expiry. requestedAmount is 0 for the whole hold.
func (m *model) changeHold(event *api.TransferEvent, requestedAmount uint64) (err error) {
	transfer, key := event.Transfer, getHoldKey(event.Transfer)
	hold := m.holds[key]
	reserved := hold.getReservedBefore(event)
	if reserved == 0 {
		return fmt.Errorf("the hold is not open; its ending is {%v}", m.holdEndings[key])
	}
	if len(transfer.Credits) == 0 && transfer.To != hold.request.To || transfer.Amount != cmp.Or(requestedAmount, reserved) {
		err = fmt.Errorf("the payee or the amount does not follow from hold {%v}, which reserves %d", hold.request, reserved)
	}
	uncaptured, remainder := reserved, uint64(0)
	switch {
	case transfer.Kind == api.Kind_KIND_ADJUST_HOLD && transfer.Amount > reserved:
		m.increaseHold(hold, event, transfer.Amount-reserved, true)
		return err
	case transfer.Kind == api.Kind_KIND_ADJUST_HOLD:
		remainder = transfer.Amount
	case transfer.Kind == api.Kind_KIND_CAPTURE:
		m.moveMoney(event)
		uncaptured -= min(transfer.Amount, reserved)
		if transfer.GetKeepOpen() {
			remainder = uncaptured
		}
	}
	if remainder == 0 {
		m.holdEndings[key] = event
	}
	version, released := m.addVersion(key.from, event.Height), min(hold.counted, uncaptured-remainder)
	version.held -= int64(reserved - remainder)
	if hold.restartCount == version.restartCount {
		version.dailyDebits -= released
	}
	hold.counted, hold.changes = min(hold.counted, uncaptured)-released, append(hold.changes, holdChange{event, remainder})
	return err
}
