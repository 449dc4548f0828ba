package loadgen

import (
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

// runForEachProtocol runs test with a function that returns the options of single calls to a cluster.
func runForEachProtocol(t *testing.T, test func(*testing.T, func(*fakeledger.Cluster) Options)) {
	t.Helper()
	for name, protocol := range map[string]Options{
		"grpc": {Interface: InterfaceGRPC}, "json": {Interface: InterfaceJSON}, "http1": {Interface: InterfaceJSON, UsesHTTP1: true},
		"whole calls": {Interface: InterfaceGRPC, SendsWholeCalls: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(cluster *fakeledger.Cluster) Options {
				options := newTestOptions(cluster)
				options.BatchSize, options.Interface, options.UsesHTTP1 = 1, protocol.Interface, protocol.UsesHTTP1
				if protocol.SendsWholeCalls {
					options.SendsWholeCalls, options.BatchSize, options.BatchInterval = true, 10, 20*time.Millisecond
				}
				return options
			})
		})
	}
}

// answerAttempts gives the first attempts of the first transfer the scripted answers. nil executes it and never answers.
func answerAttempts(scripted ...*pollardv1.Receipt) fakeledger.Hooks {
	var firstID string
	return fakeledger.Hooks{Submit: func(c *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
		if firstID == "" {
			firstID = transfer.GetId()
		}
		if transfer.GetId() != firstID || len(scripted) == 0 {
			return answers{c.Execute(transfer)}
		}
		answer := scripted[0]
		scripted = scripted[1:]
		if answer == nil {
			c.Execute(transfer)
		}
		return answers{answer}
	}}
}

func TestSingleCallsAreResentUntilTheirOutcome(t *testing.T) {
	t.Parallel()
	const all = transferCount
	refusal := &pollardv1.Receipt{Status: client.StatusRefused, Reason: "overloaded", RetryAfterMs: 10}
	for name, test := range map[string]struct {
		scripted answers
		change   func(*Options)
		expected Counts
	}{
		"refusal":         {answers{refusal}, func(*Options) {}, Counts{Offered: all, Accepted: all - 1, Final: all - 1, Refused: 1}},
		"retried refusal": {answers{refusal, refusal}, func(o *Options) { o.RetryRefusals = true }, Counts{Offered: all, Accepted: all, Final: all, Refused: 2}},
		"refusal after an attempt without an answer": {
			answers{nil, refusal}, func(o *Options) { o.AttemptTimeout = time.Second }, Counts{Offered: all, Accepted: all, Final: all},
		},
		"refusal after an unknown outcome": {answers{{}, refusal}, func(*Options) {}, Counts{Offered: all, Accepted: all, Final: all}},
		"acceptance in an earlier epoch": {
			answers{{Status: client.StatusAccepted, Epoch: 9}}, func(*Options) {}, Counts{Offered: all, Accepted: all, Final: all, Dropped: 1},
		},
		// It has only one transfer, since on a slow machine others could time out too.
		"no answer": {answers{nil}, func(o *Options) { o.Rate, o.Timeout = 1, 8*time.Second }, Counts{Offered: 1, Unknown: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachProtocol(t, func(t *testing.T, newOptions func(*fakeledger.Cluster) Options) {
				options := newOptions(fakeledger.StartSingleNode(t, answerAttempts(test.scripted...)))
				test.change(&options)
				if report := runToReport(t, options); report.Counts != test.expected || report.WrongCount != 0 {
					t.Errorf("expected %+v:\n%s", test.expected, report)
				}
			})
		})
	}
}

func TestSingleCallsFailOver(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*fakeledger.Node){
		"killed": (*fakeledger.Node).Kill, "paused": func(node *fakeledger.Node) { node.Paused.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachProtocol(t, func(t *testing.T, newOptions func(*fakeledger.Cluster) Options) {
				options := newOptions(fakeledger.Start(t, alterOneAttempt(func(c *fakeledger.Cluster, transfer *pollardv1.Transfer) answers {
					fail(c.Nodes[transfer.GetFrom()%fakeledger.NodeCount])
					return answers{c.Execute(transfer)}
				})))
				options.ReadRate = 1000
				if report := runToReport(t, options); report.Final != transferCount || report.WrongCount != 0 || report.FailedReadCount != 0 {
					t.Errorf("expected %d final transfers and no failed read:\n%s", transferCount, report)
				}
			})
		})
	}
}

func TestSingleCallsDetectAnswersOfOtherCalls(t *testing.T) {
	t.Parallel()
	runForEachProtocol(t, func(t *testing.T, newOptions func(*fakeledger.Cluster) Options) {
		cluster := fakeledger.StartSingleNode(t, answerAttempts(&pollardv1.Receipt{Id: client.NewID().String(), Status: client.StatusFinal}))
		if _, err := Run(t.Context(), newOptions(cluster)); err == nil || !strings.Contains(err.Error(), "the receipt is about transfer") {
			t.Errorf("got error %v, expected one about the receipt's identity", err)
		}
	})
}
