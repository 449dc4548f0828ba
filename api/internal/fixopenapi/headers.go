package main

import (
	"path"
	"regexp"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

const configVersionHeader = "Pollard-Config-Version"

// configChangePattern matches the path of each call that needs configVersionHeader.
var configChangePattern = regexp.MustCompile(`^/pollard\.v1\.(AdminService/[^GL]|BackupService/Set)`)

// addHeaders declares the headers that the caller of the operation at procedure sends, and those that it must read.
func addHeaders(procedure string, operation object) {
	addParameter := func(name, description string, isRequired bool, schema object) {
		parameter := object{"in": "header", "name": name, "description": description, "required": isRequired, "schema": schema}
		operation["parameters"] = append(operation["parameters"].([]any), parameter)
	}
	switch {
	case configChangePattern.MatchString(procedure):
		addParameter(configVersionHeader, "Any text at first. After the error aborted, repeat the call with the value of that response's header.",
			true, object{"type": "string"})
		operation["responses"].(object)["default"].(object)["headers"] = object{configVersionHeader: object{
			"description": "With the error aborted: the current version of the configuration.", "schema": object{"type": "string"},
		}}
	case returnsReceipts(procedure):
		addParameter("Pollard-Replay", "Send never only if no HTTP library or proxy can repeat this call by itself.",
			false, object{"type": "string", "enum": []string{"possible", "never"}, "default": "possible"})
	}
}

// returnsReceipts reports whether the call at procedure submits operations.
func returnsReceipts(procedure string) bool {
	service, name := path.Split(procedure)
	method, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.Trim(service, "/") + "." + name))
	return err == nil && method.(protoreflect.MethodDescriptor).Output().Fields().ByName("receipts") != nil
}
