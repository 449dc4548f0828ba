package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Config is the content of client.json.
type Config struct {
	// Endpoints lists the URLs of some or all nodes. Only a loopback host may use http://.
	Endpoints []string `json:"endpoints"`
	Token     string   `json:"token"`
	// CACertificate is the PEM text of the authority that signed the nodes' HTTPS certificates. If it is
	// empty, the system's roots apply.
	CACertificate string `json:"ca_certificate,omitempty"`
	// ViaProxy sends every call to Endpoints and to no other node, in a form that any HTTP proxy passes. It replaces
	// ProtocolStream and ProtocolGRPC with unary calls of the Connect protocol.
	ViaProxy bool `json:"via_proxy,omitempty"`
}

// LoadConfig reads a client.json file.
func LoadConfig(path string) (Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return Config{}, fmt.Errorf("client config: %w", err)
	}
	defer file.Close()
	config, err := decodeConfig(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return Config{}, fmt.Errorf("client config %s: %w", path, err)
	}
	return config, nil
}

func decodeConfig(source io.Reader) (config Config, err error) {
	var text bytes.Buffer
	decoder := json.NewDecoder(io.TeeReader(source, &text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&config); errors.Is(err, io.EOF) {
		return config, errors.New("the file is empty")
	} else if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return config, fmt.Errorf("line %d: %w", bytes.Count(text.Next(int(syntaxError.Offset)), []byte("\n"))+1, err)
	} else if err != nil {
		return config, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return config, errors.New("the file has further text after its JSON object")
	}
	return config, checkDistinctFields(json.NewDecoder(&text))
}

// checkDistinctFields refuses an object with a repeated field, of which encoding/json keeps the last in any letter case.
func checkDistinctFields(object *json.Decoder) error {
	_, err := object.Token()
	for isSeen := map[string]bool{}; err == nil && object.More(); {
		token, tokenErr := object.Token()
		name := strings.ToLower(fmt.Sprint(token))
		if isSeen[name] {
			return fmt.Errorf("duplicate field %q", name)
		}
		isSeen[name], err = true, cmp.Or(tokenErr, object.Decode(new(json.RawMessage)))
	}
	return err
}
