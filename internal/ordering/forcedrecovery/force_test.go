package forcedrecovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// newTestSurvey has lost three orderers and node-1. Entry N of the longest log has height 10 * N. It ends at entry 9, and its
// entries 3, 5 and 7 create accounts.
func newTestSurvey() *Survey {
	config := &wire.Config{Nodes: []*wire.NodeConfig{{Name: "node-1"}, {Name: "node-2"}}}
	for index := range 5 {
		config.Orderers = append(config.Orderers, &wire.OrdererConfig{Name: fmt.Sprint("orderer-", index+1)})
	}
	tail := &wire.LogTail{Height: 90, Config: config, CommitIndex: 1}
	for _, index := range []uint64{2, 4, 6} {
		tail.Cuts = append(tail.Cuts, &wire.LogCut{Position: &wire.LogPosition{Term: 1, Index: index}, Height: 10 * index})
	}
	return &Survey{config: config, lostNames: []string{"orderer-1", "orderer-2", "orderer-3", "node-1"}, replies: Replies{
		"orderer-4": {State: &wire.RecoveryReply{Position: &wire.LogPosition{Term: 1, Index: 9}}, Tail: tail},
		"orderer-5": {State: &wire.RecoveryReply{Position: &wire.LogPosition{Term: 1, Index: 8}}, Tail: new(wire.LogTail)},
		"node-2":    {},
	}}
}

func TestCutKeepsEveryEntryThatASurvivorOrTheLocationKnowsToBeFinal(t *testing.T) {
	for name, test := range map[string]struct {
		change         func(*Survey)
		locationHeight block.Height
		expectedIndex  uint64
	}{
		"nothing is known":          {func(*Survey) {}, 0, 2},
		"an orderer's commit index": {func(s *Survey) { s.replies["orderer-5"].Tail.CommitIndex = 3 }, 0, 4},
		"a node's position":         {func(s *Survey) { s.replies["node-2"].ExposedPosition = &wire.LogPosition{Term: 1, Index: 5} }, 0, 6},
		"a relayed receipt":         {func(s *Survey) { s.replies["node-2"].ReceiptHeight = 21 }, 0, 4},
		"the location's height":     {func(*Survey) {}, 61, 9},
		"no node is lost":           {func(s *Survey) { s.lostNames = s.lostNames[:3] }, 0, 9},
		"two orderers are lost": {func(s *Survey) {
			s.lostNames, s.replies["orderer-1"] = s.lostNames[1:], s.replies["orderer-5"]
		}, 0, 9},
		// The lost orderers may have replaced the entry that marks the node.
		"the log already has the node as lost": {func(s *Survey) { s.config.Nodes[0].Presence = wire.Presence_PRESENCE_LOST }, 0, 2},
	} {
		s := newTestSurvey()
		test.change(s)
		kept, err := s.chooseKeptLog(LocationState{FinalHeight: test.locationHeight}, Consent{DiscardAbove: new(uint64(0))})
		if actual := kept.GetPosition().GetIndex(); actual != test.expectedIndex {
			t.Errorf("%s: the log is kept up to entry %d with error %v, expected %d", name, actual, err, test.expectedIndex)
		}
	}
}

func TestPossiblyFinalEntriesAreDiscardedOnlyWithConsent(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Survey, *wire.LogTail)
		location LocationState
		// expectedLoss is "" if no consent is needed.
		expectedLoss   string
		expectedHeight uint64
	}{
		"the cut omits blocks": {change: func(_ *Survey, tail *wire.LogTail) {
			tail.Tips, tail.Cuts[0].Tips = []*wire.ShardTip{{Number: 90}}, []*wire.ShardTip{{Number: 20}}
		}, expectedLoss: "heights 21 to 90, blocks 21 to 90 of shard 0", expectedHeight: 20},
		"the cut omits only an epoch": {change: func(_ *Survey, tail *wire.LogTail) {
			tail.Cuts = []*wire.LogCut{{Position: tail.Cuts[2].Position, Height: 90}}
		}},
		"the cut omits a change of the configuration": {change: func(_ *Survey, tail *wire.LogTail) {
			tail.Cuts = []*wire.LogCut{{Position: tail.Cuts[2].Position, Height: 90, PrecedesConfigChange: true}}
		}, expectedLoss: "changes of the configuration", expectedHeight: 90},
		"a receipt names an uncommitted height": {
			change:       func(s *Survey, _ *wire.LogTail) { s.replies["node-2"].ReceiptHeight = 70 },
			expectedLoss: "node-2 knows that height 70 is final", expectedHeight: 10,
		},
		"a receipt names a height that a node has exposed": {change: func(s *Survey, _ *wire.LogTail) {
			s.replies["node-2"] = &wire.ForcedRecoveryReply{ReceiptHeight: 70, State: &wire.RecoveryReply{Exposed: &wire.ExposedState{Height: 70}}}
		}},
		"a backlog note names an uncommitted height": {
			location: LocationState{FinalHeight: 70}, expectedLoss: "the history location knows that height 70 is final", expectedHeight: 10,
		},
		"the location has the chain hash of that height": {location: LocationState{FinalHeight: 70, UploadedHeight: 70, ChainHash: "46"}},
		"no node is lost": {change: func(s *Survey, _ *wire.LogTail) { s.lostNames = s.lostNames[:3] }, location: LocationState{FinalHeight: 70}},
	} {
		s := newTestSurvey()
		tail := s.replies["orderer-4"].GetTail()
		for height := byte(11); height <= 90; height++ {
			tail.ChainHashes = append(tail.ChainHashes, []byte{height})
		}
		if test.change != nil {
			test.change(s, tail)
		}
		for _, consent := range []Consent{{}, {DiscardAbove: new(test.expectedHeight + 1)}, {WaivesLocationCheck: true, DiscardsLostBlocks: true}} {
			_, err := s.chooseKeptLog(test.location, consent)
			isListed := strings.Contains(fmt.Sprint(err), test.expectedLoss) && strings.HasSuffix(fmt.Sprint(err), fmt.Sprint("--discard-above ", test.expectedHeight))
			if test.expectedLoss == "" && err != nil || test.expectedLoss != "" && !isListed {
				t.Errorf("%s: with %+v the error is %v, expected the loss %q above height %d", name, consent, err, test.expectedLoss, test.expectedHeight)
			}
		}
		if _, err := s.chooseKeptLog(test.location, Consent{DiscardAbove: &test.expectedHeight}); err != nil {
			t.Errorf("%s: with consent the error is %v", name, err)
		}
	}
}

func TestRefusalNamesTheNodeThatHasSeenMoreThanTheLogs(t *testing.T) {
	s, exposed := newTestSurvey(), &wire.ForcedRecoveryReply{ExposedPosition: &wire.LogPosition{Term: 1, Index: 10}}
	s.replies["orderer-1"], s.replies["node-2"] = exposed, exposed
	if err := s.checkSurvivors(); !strings.HasPrefix(fmt.Sprint(err), "node-2 knows that entry 10") {
		t.Errorf("checkSurvivors returns %v, expected it to name node-2", err)
	}
}

func TestRecoveryIsRefusedIfTheLocationHasOtherBlocksThanTheEndOfTheLog(t *testing.T) {
	for location, isRefused := range map[LocationState]bool{
		{UploadedHeight: 90, ChainHash: "90"}: false,
		{UploadedHeight: 90, ChainHash: "89"}: true,
		{UploadedHeight: 89, ChainHash: "89"}: false,
		{UploadedHeight: 89, ChainHash: "90"}: true,
		{UploadedHeight: 88, ChainHash: "88"}: false, // The orderer has applied that block.
		{UploadedHeight: 90}:                  false,
		{FinalHeight: 91}:                     true,
	} {
		s := newTestSurvey()
		s.replies["orderer-4"].Tail.ChainHashes = [][]byte{{0x89}, {0x90}}
		if err := s.checkLocation(location); (err != nil) != isRefused {
			t.Errorf("with the location %+v, checkLocation returns %v", location, err)
		}
	}
}
