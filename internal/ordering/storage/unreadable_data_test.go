package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyTheNewestUnreadableDataIsReinstated(t *testing.T) {
	type step struct {
		change     LogChange
		quarantine func(vfs.FS, string) error
	}
	entry := LogChange{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1))}}}
	fence := LogChange{HardState: &raftpb.HardState{Term: new(uint64(7))}}
	vote := LogChange{HardState: &raftpb.HardState{Term: new(uint64(7)), Vote: new(uint64(2))}}
	for name, test := range map[string]struct {
		steps    []step
		expected bool
	}{
		"empty replacement":         {[]step{{entry, QuarantineUnreadable}, {fence, nil}}, true},
		"replacement with an entry": {[]step{{entry, QuarantineUnreadable}, {entry, nil}}, false},
		"replacement with a vote":   {[]step{{entry, QuarantineUnreadable}, {vote, nil}}, false},
		"two empty replacements":    {[]step{{entry, QuarantineUnreadable}, {fence, QuarantineUnreadable}, {fence, nil}}, true},
		"other damage":              {[]step{{entry, Quarantine}, {fence, nil}}, false},
		"second replacement":        {[]step{{entry, QuarantineUnreadable}, {entry, QuarantineUnreadable}, {fence, nil}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{FS: vfs.NewMem(), Directory: "/data", Name: "orderer-1", DisableBackgroundWork: true}
			for _, step := range test.steps {
				data, err := Open(options)
				requireNoError(t, err)
				requireNoError(t, errors.Join(data.Log.Write([]LogChange{step.change}), data.Close()))
				if step.quarantine != nil {
					requireNoError(t, step.quarantine(options.FS, options.Directory))
				}
			}
			if isReinstated, err := ReinstateUnreadable(options); err != nil || isReinstated != test.expected {
				t.Fatalf("ReinstateUnreadable returned %t and error %v, expected %t", isReinstated, err, test.expected)
			}
			data, err := Open(options)
			requireNoError(t, err)
			content, err := data.Log.Load()
			requireNoError(t, errors.Join(err, data.Close()))
			if test.expected && (len(content.Entries) != 1 || content.HardState.GetTerm() != 7) {
				t.Errorf("the log has %d entries and term %d, expected 1 and 7", len(content.Entries), content.HardState.GetTerm())
			}
		})
	}
}
