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
		if actual := s.chooseKeptPosition("orderer-4", test.locationHeight).GetIndex(); actual != test.expectedIndex {
			t.Errorf("%s: the log is kept up to entry %d, expected %d", name, actual, test.expectedIndex)
		}
	}
}

func TestRefusalNamesTheNodeThatHasSeenMoreThanTheLogs(t *testing.T) {
	s, exposed := newTestSurvey(), &wire.ForcedRecoveryReply{ExposedPosition: &wire.LogPosition{Term: 1, Index: 10}}
	s.replies["orderer-1"], s.replies["node-2"] = exposed, exposed
	if err := s.CheckSurvivors(); !strings.HasPrefix(fmt.Sprint(err), "node-2 knows that entry 10") {
		t.Errorf("CheckSurvivors returns %v, expected it to name node-2", err)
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
