package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"

	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// integerSettings hold an integer or a list of integers.
var integerSettings = []string{"format_version", "replicas", "port", "workers", "shards"}

// readYAML refuses what the YAML library would ignore or guess: an unknown field, a second document and an ambiguous number.
//
//nolint:forbidigo // This is the one reader of YAML.
func readYAML(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err = decoder.Decode(value); errors.Is(err, io.EOF) {
		err = errors.New("the file is empty")
	}
	if err := cmp.Or(checkDocuments(yaml.NewDecoder(bytes.NewReader(content))), err); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func checkDocuments(decoder *yaml.Decoder) error {
	for isFirst := true; ; isFirst = false {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !isFirst && document.Content[0].ShortTag() != "!!null" {
			return fmt.Errorf("line %d starts a second YAML document: write all settings in one", document.Line)
		}
		if err := checkIntegerSettings(&document); err != nil {
			return err
		}
	}
}

func checkIntegerSettings(node *yaml.Node) error {
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 1 {
			if name := resolveAlias(node.Content[index-1]).Value; slices.Contains(integerSettings, name) {
				if err := checkIntegers(resolveAlias(child)); err != nil {
					return fmt.Errorf("line %d: %s %w", child.Line, name, err)
				}
			}
		}
		if err := checkIntegerSettings(child); err != nil {
			return err
		}
	}
	return nil
}

// checkIntegers refuses a zero value, which would select the setting's default, and any spelling but plain decimal digits:
// YAML 1.1 reads 010 as 8 and YAML 1.2 as 10, and the library truncates 3.9 to 3.
func checkIntegers(setting *yaml.Node) error {
	if setting.Value == "0" || setting.Value == "" && len(setting.Content) == 0 {
		return errors.New("is 0 or empty: give a value, or omit the setting")
	}
	elements := []*yaml.Node{setting}
	if setting.Kind == yaml.SequenceNode {
		elements = setting.Content
	}
	for _, element := range elements {
		element = resolveAlias(element)
		text, isQuoted := element.Value, element.ShortTag() == "!!str"
		if value, err := syntax.ParseInteger[int](text); err != nil || strconv.Itoa(value) != text || isQuoted {
			return fmt.Errorf("has the value %q, expected an integer in decimal digits without quotes or a leading zero", text)
		}
	}
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node { return cmp.Or(node.Alias, node) }
