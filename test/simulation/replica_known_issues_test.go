package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// damageText changes one byte of text in each file of m that has it.
func (s *scenario) damageText(m *machine, text string) {
	fs := m.disk.Mount(s.NewProcess())
	for _, path := range m.disk.ListFiles() {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			s.t.Fatal(err)
		}
		content, err := io.ReadAll(file)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 {
			_, err = file.WriteAt([]byte{0}, int64(offset))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			s.t.Fatal(err)
		}
	}
}

func TestShardSurvivesDamageToADifferentBlockOnEachReplica(t *testing.T) {
	s := startScenario(t)
	var lookups []receipt.Lookup
	for index := range len(s.nodes) + 1 {
		transfer := s.newTransfer(2, 4)
		transfer.Reference, lookups = fmt.Sprint("transfer-", index), append(lookups, receipt.Lookup{Key: transfer.Key()})
		s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, transfer), receipt.StatusFinal, receipt.RefusalNone)
		s.runFor(5 * time.Second)
	}
	restart := s.crash(s.nodes...)
	for index, m := range s.nodes {
		s.damageText(m, fmt.Sprint("transfer-", index))
	}
	restart()
	s.runFor(5 * time.Second)
	s.nodes[2].node.Lookup(lookups, query.Options{Timeout: 5 * time.Second}, func([]receipt.Receipt) {})
	s.runFor(30 * time.Second)
	updates := s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4))
	var err error
	if s.runFor(15 * time.Second); updates[0].Status != receipt.StatusFinal {
		err = fmt.Errorf("the shard has stopped: %s", s.requireProblem("damaged").GetProblem())
	}
	knownbug.ExpectFailure(t, "the shard has stopped", err)
}
