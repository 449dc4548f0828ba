package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/gateway/codec"
)

// maxJSONFileBytes is above the JSON of evidence with evidence.MaxLinks links, and above any request.
const maxJSONFileBytes = 8 << 20

// readJSONFile decodes the file at path, or input if path is -, as the API would. description names the file's kind in an error.
func readJSONFile(input io.Reader, path, description string, message proto.Message) error {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxJSONFileBytes))
	if err := cmp.Or(err, codec.JSON.UnmarshalRead(context.Background(), bytes.NewBuffer(text), message)); err != nil {
		return fmt.Errorf("%s is not %s of at most %d bytes: %w", path, description, maxJSONFileBytes, err)
	}
	return nil
}
