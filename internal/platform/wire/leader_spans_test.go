package wire

import "testing"

func TestLeaderSpansExcludeOnlyEntriesThatTheyCover(t *testing.T) {
	// Incarnation i has the entries 2i and 2i + 1, and the first one is evicted.
	var spans LeaderSpans
	for index := uint64(2); index < 2*(maxLeaderSpans+2); index++ {
		spans = spans.AppendEntry(index, index/2)
	}
	if len(spans) != maxLeaderSpans {
		t.Fatalf("there are %d spans, expected %d", len(spans), maxLeaderSpans)
	}
	for index := uint64(2); index < 2*(maxLeaderSpans+2); index++ {
		for _, selected := range []LeaderSpans{spans, spans.SelectRange(index, index), spans.SelectRange(index-1, index+1)} {
			if selected.ExcludesEntry(index, index/2) || selected.ExcludesEntry(index, 0) {
				t.Fatalf("entry %d is excluded with its own or an unknown incarnation", index)
			}
			if isExcluded, expected := selected.ExcludesEntry(index, index/2+1), index >= 4; isExcluded != expected {
				t.Fatalf("exclusion of entry %d with another incarnation is %t, expected %t", index, isExcluded, expected)
			}
		}
	}
}
