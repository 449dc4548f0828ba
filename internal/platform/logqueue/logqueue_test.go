package logqueue

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputLosesAndCountsTheOldestLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, lostCount = 1024, 7
		reader, output := io.Pipe()
		writer := NewWriter(output)
		fmt.Fprintln(writer, "first")
		synctest.Wait()
		var keptLines strings.Builder
		for index := range maxQueuedBytes/lineBytes + lostCount {
			line := fmt.Sprintf("%*d\n", lineBytes-1, index)
			fmt.Fprint(writer, line)
			if index >= lostCount {
				keptLines.WriteString(line)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		writer.Flush(ctx)
		if count := writer.CountLostLines(); count != lostCount {
			t.Errorf("%d lines are counted as lost, expected %d", count, lostCount)
		}

		go func() {
			writer.Flush(t.Context())
			output.Close()
		}()
		content, _ := io.ReadAll(reader)
		if expected := "first\nlevel=WARN msg=\"log lines were lost\" count=7\n" + keptLines.String(); string(content) != expected {
			t.Errorf("the output has %d bytes and starts with %.60q, expected %d and %.60q", len(content), content, len(expected), expected)
		}
	})
}

func TestFailedWritesAreCounted(t *testing.T) {
	reader, output := io.Pipe()
	reader.Close()
	writer := NewWriter(output)
	for range 3 {
		if _, err := fmt.Fprintln(writer, "line"); err != nil {
			t.Fatal(err)
		}
	}
	writer.Flush(t.Context())
	if writer.CountLostLines() != 3 {
		t.Errorf("%d lines are counted as lost, expected 3", writer.CountLostLines())
	}
}
