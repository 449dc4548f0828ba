package groupcommit

import (
	"slices"
	"testing"
)

func TestCommitsDuringAWriteShareTheNextOne(t *testing.T) {
	var writes []func()
	var completed []int
	committer := New(func(done func()) { writes = append(writes, done) })
	commit := func(id int) { committer.Commit(func() { completed = append(completed, id) }) }
	requireState := func(writeCount int, expected ...int) {
		t.Helper()
		if len(writes) != writeCount || !slices.Equal(completed, expected) {
			t.Fatalf("%d writes started and commits %v completed, expected %d and %v", len(writes), completed, writeCount, expected)
		}
	}
	committer.Commit(func() { commit(3) })
	commit(1)
	commit(2)
	requireState(1)
	writes[0]()
	requireState(2)
	writes[1]()
	requireState(2, 1, 2, 3)
}
