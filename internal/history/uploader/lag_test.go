package uploader

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// minuteChain has ordered one block a minute, and its time is that of height 100.
type minuteChain struct{ fixedChain }

func getBlockTime(height block.Height) block.Timestamp {
	return block.Timestamp(time.Minute.Microseconds()) * block.Timestamp(height)
}

func (minuteChain) LedgerTime() block.Timestamp { return getBlockTime(100) }

func (minuteChain) ListEntries(from block.Height, _ int, _ bool, done func([]client.ChainRecord, error)) {
	done([]client.ChainRecord{{Entry: block.Entry{Height: from, Timestamp: getBlockTime(from)}}}, nil)
}

// pendingPollLoop runs tasks at once, and no request to the location.
type pendingPollLoop struct{ synchronousLoop }

func (pendingPollLoop) Post(task func()) { task() }
func (pendingPollLoop) Go(_, _ func())   {}

func TestUploadLagSurvivesARestart(t *testing.T) {
	newHead := func(height block.Height) *location.Head {
		return &location.Head{Manifest: location.Manifest{Height: height, Spans: []location.Span{{LastTime: getBlockTime(height)}}}}
	}
	for name, test := range map[string]struct {
		head     *location.Head
		pollErr  error
		expected time.Duration
	}{
		"before the first poll": {nil, nil, 0},
		"unreadable location":   {nil, errors.New("outage"), 39 * time.Minute},
		"unwritable location":   {newHead(70), nil, 29 * time.Minute},
		"complete location":     {newHead(90), nil, 0},
	} {
		view := &chain.View{Height: 90, Config: &wire.Config{ActiveVersion: version.V5, History: &wire.HistoryConfig{Location: "memory", VerifiedHeight: 60}}}
		service := New(Options{Name: "node-1", Chain: minuteChain{fixedChain{view: view}}, Loop: pendingPollLoop{}, Metrics: prometheus.NewRegistry()})
		service.startSession("memory")
		service.session.monitor.head, service.session.monitor.err = test.head, test.pollErr
		service.handleTick()
		if service.GetStatus().UploadLag != test.expected {
			t.Errorf("%s: the lag is %v, expected %v", name, service.GetStatus().UploadLag, test.expected)
		}
	}
}
