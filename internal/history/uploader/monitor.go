package uploader

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// The first standbyCount nodes in line for the upload poll often enough to meet the recovery point.
	standbyCount        = 3
	standbyPollInterval = 400 * time.Millisecond
	pollInterval        = 2 * time.Second
)

// monitor keeps the node's knowledge of the newest manifest.
type monitor struct {
	*session
	// head is nil until a poll has found a usable location. changeTime is when it last changed.
	head       *location.Head
	changeTime time.Time
	err        error
	// caughtUpTime is the ledger time at which the location last had every block that the node knew.
	caughtUpTime block.Timestamp

	nextPollTime         time.Time
	isPolling, isFencing bool
	// shouldRelist makes the next poll find the newest manifest anew, in case the known one is gone.
	shouldRelist bool
}

func (m *monitor) tick() {
	if m.head != nil && m.head.Height >= m.Chain.View().Height {
		m.caughtUpTime = m.Chain.LedgerTime()
	}
	if !m.isPolling && !m.Loop.Now().Before(m.nextPollTime) {
		m.poll()
	}
	if m.isTakenOver() && !m.getHistory().GetIsFenced() && !m.isFencing {
		m.Logger.Error("a restored cluster has taken the history location over, so this one accepts no more operations",
			"location", m.location, "generation", *m.head.Owner)
		m.isFencing = true
		m.changeConfig(func(config *wire.Config) bool {
			config.History.IsFenced = true
			return m.head.Number >= config.History.GetFirstOwnedManifest()
		}, func() { m.Loop.AfterFunc(tickInterval, func() { m.isFencing = false }) })
	}
}

func (m *monitor) poll() {
	m.isPolling = true
	head, verifiedNumber := m.head, m.getHistory().GetVerifiedManifest()
	if m.shouldRelist {
		m.head, head, m.shouldRelist = nil, nil, false
	}
	m.runBlocking(func() error {
		objects, err := m.Reader.OpenStore()
		if err == nil && objects.String() != m.location {
			err = fmt.Errorf("the location is changing from %s to %s", objects, m.location)
		} else if err == nil && head == nil {
			head, err = location.OpenOrEmpty(m.ctx, objects)
		} else if err == nil {
			head, err = head.Refresh(m.ctx)
		}
		if err == nil {
			m.Reader.LoadManifest(m.ctx)
		}
		return err
	}, func(err error) {
		m.isPolling = false
		if err == nil {
			err = m.checkHead(head, verifiedNumber)
		}
		if m.recordResult("poll", &m.err, err); err == nil {
			m.setHead(head)
		}
		m.schedulePoll()
	})
}

// checkHead returns an error unless head, which was read after the chain recorded verifiedNumber, is this cluster's.
func (m *monitor) checkHead(head *location.Head, verifiedNumber uint64) error {
	switch chainID := m.Chain.View().ChainID.String(); {
	case !head.IsEmpty() && head.ChainID != chainID:
		return fmt.Errorf("%s holds a backup of chain %s, but the cluster runs chain %s", m.location, head.ChainID, chainID)
	case head.Number < verifiedNumber:
		m.head = nil
		return fmt.Errorf("%s ends at manifest %d on %s, but had manifest %d: it is not mounted, or has lost objects", m.location, head.Number, m.Name, verifiedNumber)
	}
	return nil
}

func (m *monitor) schedulePoll() {
	interval := pollInterval
	if m.head == nil || m.upload.getRank() < standbyCount {
		interval = standbyPollInterval
	}
	m.nextPollTime = m.Loop.Now().Add(interval)
}

// setHead ignores a head that is not newer than the known one.
func (m *monitor) setHead(head *location.Head) {
	if m.head == nil || head.Number > m.head.Number {
		m.head, m.changeTime = head, m.Loop.Now()
	}
}

func (m *monitor) isTakenOver() bool {
	return m.head != nil && m.head.IsOwnedByOther(m.Chain.View().Generation()) && m.head.Number >= m.getHistory().GetFirstOwnedManifest()
}

func (m *monitor) isFenced() bool { return m.getHistory().GetIsFenced() || m.isTakenOver() }

// isWritable reports whether, as far as the node knows, the cluster may write to the location.
func (m *monitor) isWritable() bool {
	return m.head != nil && !m.head.IsOwnedByOther(m.Chain.View().Generation()) && !m.getHistory().GetIsFenced()
}

func (m *monitor) getLag() time.Duration {
	switch {
	case m.head == nil:
		return m.getAge(m.caughtUpTime)
	case m.head.Height >= m.Chain.View().Height:
		return 0
	default:
		return m.getAge(max(m.caughtUpTime, m.head.GetLastTime()))
	}
}
