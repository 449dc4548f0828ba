package csvinput

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestPartsReadLikeTheWholeFile(t *testing.T) {
	rows := strings.Repeat("\"a\n"+strings.Repeat("\"\"b\"\",\n", 40)+"\",1\n\nc,2\n", 9000)
	listRows := func(readers iter.Seq[*Reader]) (lines []string) {
		for reader := range readers {
			for reader.Next() {
				lines = append(lines, fmt.Sprint(reader.Line(), reader.GetField(0), reader.GetField(1)))
			}
			if reader.Err() != nil {
				return append(lines, reader.Err().Error())
			}
		}
		return lines
	}
	for name, text := range map[string]string{
		"quoted line breaks": "title\nkey,value\n" + rows + rows + "d,3",
		"carriage returns":   strings.ReplaceAll("key,value\n"+rows, "\n", "\r"),
		"bare quote":         "key,value\n" + rows + "d\"e,3\n" + rows,
		"unclosed quote":     "key,value\n" + rows + "\"d,3\n" + strings.Repeat("e,4\n", partBytes),
	} {
		for _, finalErr := range []error{io.EOF, errors.New("device failure")} {
			openReader := func() *Reader {
				reader, err := NewReader(io.MultiReader(strings.NewReader(text), iotest.ErrReader(finalErr)), Column{Name: "key"}, Column{Name: "value"})
				if err != nil {
					t.Fatal(err)
				}
				return reader
			}
			actual, expected := listRows(openReader().SplitParts()), listRows(slices.Values([]*Reader{openReader()}))
			if !slices.Equal(actual, expected) {
				t.Errorf("%s: the parts have %d rows and end with %q, expected %d and %q",
					name, len(actual), actual[len(actual)-1], len(expected), expected[len(expected)-1])
			}
		}
	}
}
