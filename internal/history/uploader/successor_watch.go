package uploader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// One rule covers a start, a pause, a move of the location and its damage: a read of the successor object begins each
// successorReadInterval and counts as ended after successorReadTimeout, and a node proposes blocks only if one that began
// within maxSuccessorReadAge has ended. It is best effort, and matters only if `restore --replaces-generation` was given
// for a cluster that still runs. A location that does not answer stops no payment. See journal/seal.md.
const (
	successorReadInterval = time.Second
	successorReadTimeout  = 2 * time.Second
	maxSuccessorReadAge   = 5 * time.Second
	// maxOpenSuccessorReads limits the requests to a hung location. A read beyond it only times out.
	maxOpenSuccessorReads = 8
)

var errSuccessorUnread = errors.New("this node has not read its history location recently")

// successorWatch reads the successor object of the cluster's generation, and seals the chain if that is valid.
type successorWatch struct {
	*session
	// startTime is that of the first read, and lastStartTime that of the latest one.
	startTime, lastStartTime time.Time
	// pendingStartTimes has the reads that have neither ended nor timed out, oldest first.
	pendingStartTimes []time.Time
	// openCount includes the reads that have timed out. Their results still count.
	openCount int
	// endedStartTime is the start of the latest read that has ended, and answerStartTime of the latest one with an answer.
	endedStartTime, answerStartTime time.Time
	// successor never returns to nil. invalidErr is set while the latest answer is an invalid object.
	successor  *location.Successor
	invalidErr error
	// hasComparedHead means that the monitor has compared a manifest with the chain, or has had successorReadTimeout for it.
	hasComparedHead bool
	isSealing       bool
}

// watchesSuccessor reports whether the nodes of view read a successor object.
func watchesSuccessor(view *chain.View) bool {
	return chain.GetActiveVersion(view.Config) >= version.V5 && view.Config.GetHistory() != nil && view.Generation() != block.ReadOnlyGeneration
}

// CheckProposal returns an error if the node must propose no block now.
func (s *Service) CheckProposal() error {
	switch view, status := s.Chain.View(), s.status.Load(); {
	case chain.IsSealed(view.Config):
		return chain.ErrSealed
	case !watchesSuccessor(view):
		return nil
	case status.location != view.Config.GetHistory().GetLocation() || s.Loop.Now().Sub(status.successorReadTime) > maxSuccessorReadAge:
		return errSuccessorUnread
	default:
		return status.SuspensionCause
	}
}

func (w *successorWatch) tick() {
	now := w.Loop.Now()
	if w.startTime.IsZero() {
		w.startTime = now
	}
	for len(w.pendingStartTimes) > 0 && now.Sub(w.pendingStartTimes[0]) >= successorReadTimeout {
		w.endRead(w.pendingStartTimes[0])
	}
	if now.Sub(w.lastStartTime) >= successorReadInterval {
		w.startRead(now)
	}
	w.hasComparedHead = w.hasComparedHead || !w.monitor.getReadTime().IsZero() || now.Sub(w.startTime) >= successorReadTimeout
	w.maybeSeal()
}

func (w *successorWatch) startRead(startTime time.Time) {
	w.lastStartTime, w.pendingStartTimes = startTime, append(w.pendingStartTimes, startTime)
	if w.openCount == maxOpenSuccessorReads {
		return
	}
	w.openCount++
	view := w.Chain.View()
	var successor *location.Successor
	w.runBlocking(func() error {
		objects, err := w.openStore()
		if err == nil {
			successor, err = location.ReadSuccessor(w.ctx, objects, view.ChainID.String(), w.generation)
		}
		return err
	}, func(err error) {
		w.openCount--
		w.recordAnswer(startTime, successor, err)
		w.endRead(startTime)
		w.maybeSeal()
		w.publishStatus()
	})
}

// recordAnswer ignores a failed request: the monitor reports an outage, and that resolves no earlier finding.
func (w *successorWatch) recordAnswer(startTime time.Time, successor *location.Successor, err error) {
	if w.successor == nil {
		w.successor = successor
	}
	if isAnswer := err == nil || errors.Is(err, location.ErrInvalidSuccessor); isAnswer && startTime.After(w.answerStartTime) {
		w.answerStartTime = startTime
		w.recordResult("successor", &w.invalidErr, err)
	}
}

// endRead also ends the earlier reads, whose end could no longer raise endedStartTime.
func (w *successorWatch) endRead(startTime time.Time) {
	if startTime.After(w.endedStartTime) {
		w.endedStartTime = startTime
	}
	w.pendingStartTimes = slices.DeleteFunc(w.pendingStartTimes, func(pending time.Time) bool { return !pending.After(startTime) })
}

// getReadTime returns the time from which maxSuccessorReadAge counts. The first read also waits for the monitor, so that
// a cluster that was started from old copies of its disks orders nothing.
func (w *successorWatch) getReadTime() time.Time {
	if !w.hasComparedHead {
		return time.Time{}
	}
	return w.endedStartTime
}

// getCause returns why the successor object suspends proposals and uploads, or nil.
func (w *successorWatch) getCause() error {
	if w.successor != nil {
		return fmt.Errorf("%w as generation %d", location.ErrReplaced, w.successor.Generation)
	}
	return w.invalidErr
}

func (w *successorWatch) maybeSeal() {
	if w.successor == nil || w.isSealing || chain.IsSealed(w.Chain.View().Config) || w.Chain.View().Generation() != w.generation {
		return
	}
	w.Logger.Error("sealing the chain: a restored cluster has replaced this one", "location", w.location, "generation", w.successor.Generation)
	w.isSealing = true
	w.changeConfig(func(config *wire.Config) bool {
		config.Seal = &wire.Seal{SuccessorGeneration: uint32(w.successor.Generation)}
		return true
	}, func() { w.Loop.AfterFunc(tickInterval, func() { w.isSealing = false }) })
}
