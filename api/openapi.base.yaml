# What the schema does not say. scripts/generate merges it into openapi.yaml.
openapi: 3.1.0
info:
  title: Pollard
  version: v1
  description: >-
    The unary methods of the JSON API. docs/api.md describes them, the streams, and when to resend a request.
    Only STATUS_FINAL and STATUS_REJECTED end an ID: after any other answer, paying again under a new ID can pay twice.
servers:
  - url: "{endpoint}"
    variables:
      endpoint:
        default: http://127.0.0.1:7400
        description: One of the endpoints in client.json.
security:
  - token: []
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
