package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"sync"
	"unicode"
	"unicode/utf8"
)

// escapingWriter keeps other people's text, such as a reference, from controlling the terminal that shows it.
// It replaces each control character but the tab and the line feed, and each invalid byte, with a \uXXXX
// escape, which leaves the value of a JSON string unchanged. It is safe for concurrent use.
type escapingWriter struct {
	mutex  sync.Mutex
	output io.Writer
	// partialRune is the end of the previous Write, if that was the start of a character.
	partialRune []byte
}

func (w *escapingWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	text := data
	if len(w.partialRune) > 0 {
		text = append(w.partialRune, data...)
	}
	var escaped []byte
	start, end := 0, 0
	for end < len(text) {
		end += countPlainBytes(text[end:])
		if !utf8.FullRune(text[end:]) {
			break
		}
		character, size := utf8.DecodeRune(text[end:])
		if unicode.IsControl(character) || character == utf8.RuneError && size == 1 {
			escaped, start = fmt.Appendf(append(escaped, text[start:end]...), `\u%04x`, character), end+size
		}
		end += size
	}
	w.partialRune = append([]byte(nil), text[end:]...)
	if escaped == nil {
		escaped = text[:end]
	} else {
		escaped = append(escaped, text[start:end]...)
	}
	if _, err := w.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(data), nil
}

// countPlainBytes returns the length of the prefix of text that has only printable ASCII, tabs and line feeds.
// It tests eight bytes at a time, since an export has gigabytes.
func countPlainBytes(text []byte) (count int) {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for count < len(text) {
		if len(text)-count >= 8 {
			// The lowest bit of mask is that of the first byte below ' ' or above '~'.
			word := binary.LittleEndian.Uint64(text[count:])
			mask := (word | (word - ' '*lowBits) | (word + lowBits)) & highBits
			if mask == 0 {
				count += 8
				continue
			}
			count += bits.TrailingZeros64(mask) / 8
		}
		if character := text[count]; (character < ' ' || character > '~') && character != '\n' && character != '\t' {
			break
		}
		count++
	}
	return count
}
