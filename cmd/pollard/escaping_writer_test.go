package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func escapeInChunks(t *testing.T, text string, chunkSize int) string {
	var output strings.Builder
	writer := &escapingWriter{output: &output}
	for chunk := range slices.Chunk([]byte(text), chunkSize) {
		if count, err := writer.Write(chunk); count != len(chunk) || err != nil {
			t.Fatalf("wrote %d of %d bytes, with error %v", count, len(chunk), err)
		}
	}
	return output.String()
}

func TestControlCharactersAreEscapedAtAnyWriteBoundary(t *testing.T) {
	const text = "a\tb é€😀\ufffd\x1b[2J\a\b\r\x7f\u009b\x9b\xe2\x1b\n"
	const expected = "a\tb é€😀\ufffd" + `\u001b[2J\u0007\u0008\u000d\u007f\u009b\ufffd\ufffd\u001b` + "\n"
	for chunkSize := 1; chunkSize <= len(text); chunkSize++ {
		if actual := escapeInChunks(t, text, chunkSize); actual != expected {
			t.Errorf("writes of %d bytes gave %q, expected %q", chunkSize, actual, expected)
		}
	}
}

func TestEscapingKeepsJSONValues(t *testing.T) {
	const expected = "\\\x7f\\\u009b\x1b\r\n"
	encoded, err := json.Marshal(expected)
	if err != nil {
		t.Fatal(err)
	}
	var actual string
	if err := json.Unmarshal([]byte(escapeInChunks(t, string(encoded), 3)), &actual); err != nil || actual != expected {
		t.Errorf("decoded %q with error %v, expected %q", actual, err, expected)
	}
}

func TestPlainPrefixEndsAtEachSpecialByteInEachPosition(t *testing.T) {
	for character := range 256 {
		for index := range 20 {
			text := []byte(strings.Repeat("~ \nz\t", 4))
			text[index] = byte(character)
			expected := index
			if character >= ' ' && character <= '~' || character == '\n' || character == '\t' {
				expected = len(text)
			}
			if actual := countPlainBytes(text); actual != expected {
				t.Fatalf("countPlainBytes(%q) = %d, expected %d", text, actual, expected)
			}
		}
	}
}
