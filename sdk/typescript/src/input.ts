import { inspect, types } from "node:util";
import { create, type DescField, type DescMessage, type MessageShape, ScalarType } from "@bufbuild/protobuf";
import { type Timestamp, TimestampSchema, timestampFromDate } from "@bufbuild/protobuf/wkt";
import { InputError } from "./errors.js";

/** The fields of a message, all optional. A 64-bit integer may be a safe `number`, and a time may be a `Date`. */
export type Input<T> = T extends bigint
  ? bigint | number
  : T extends Timestamp
    ? Timestamp | Date
    : T extends Uint8Array
      ? T
      : T extends (infer Element)[]
        ? readonly Input<Element>[]
        : T extends object
          ? { [Key in keyof T as Exclude<Key, `$${string}`>]?: Input<T[Key]> }
          : T;

const integerRanges = new Map([
  [ScalarType.UINT64, [0n, 2n ** 64n - 1n]],
  [ScalarType.INT64, [-(2n ** 63n), 2n ** 63n - 1n]],
  [ScalarType.UINT32, [0n, 2n ** 32n - 1n]],
  [ScalarType.INT32, [-(2n ** 31n), 2n ** 31n - 1n]],
]);

export function failInput(path: string, value: unknown, expected: string): never {
  const text = inspect(value, { depth: 0, maxStringLength: 64, maxArrayLength: 4, breakLength: Infinity });
  throw new InputError(path, `is ${text}, expected ${expected}`);
}

export function parseInteger(value: unknown, path: string, min = 0n, max = 2n ** 64n - 1n): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) failInput(path, value, "a bigint, or a number that is a safe integer");
  const integer = BigInt(value as bigint | number);
  return integer >= min && integer <= max ? integer : failInput(path, value, `an integer from ${min} to ${max}`);
}

function parseScalar(type: ScalarType, value: unknown, path: string): unknown {
  const range = integerRanges.get(type);
  if (range) {
    const integer = parseInteger(value, path, range[0], range[1]);
    return type === ScalarType.UINT64 || type === ScalarType.INT64 ? integer : Number(integer);
  }
  switch (type) {
    case ScalarType.STRING:
      // The encoder would silently replace a lone surrogate.
      return typeof value === "string" && value.isWellFormed() ? value : failInput(path, value, "a well-formed string");
    case ScalarType.BOOL:
      return typeof value === "boolean" ? value : failInput(path, value, "a boolean");
    case ScalarType.BYTES:
      return value instanceof Uint8Array ? value : failInput(path, value, "a Uint8Array");
    default:
      return typeof value === "number" ? value : failInput(path, value, "a number");
  }
}

function parseElement(field: DescField, value: unknown, path: string): unknown {
  if (field.message) return parseInput(field.message, value, path);
  if (field.enum) return typeof value === "number" && field.enum.value[value] ? value : failInput(path, value, `a ${field.enum.name}`);
  return parseScalar(field.scalar, value, path);
}

function parseField(field: DescField, value: unknown, path: string): unknown {
  if (field.fieldKind === "map") {
    if (Object.prototype.toString.call(value) !== "[object Object]") failInput(path, value, "a plain object");
    return Object.fromEntries(Object.entries(value as object).map(([key, entry]) => [key, parseElement(field, entry, `${path}.${key}`)]));
  }
  if (field.fieldKind !== "list") return parseElement(field, value, path);
  if (!Array.isArray(value)) failInput(path, value, "an array");
  return Array.from(value, (element, index) => parseElement(field, element, `${path}[${index}]`));
}

/** Returns the properties of `input`, with the fields of `schema` that a spread would drop: a class's getters, and inherited ones. */
export function readFields<Fields extends object>(schema: DescMessage, input: Fields, path: string): Fields {
  // The tag also excludes an array, a Map, a Promise and a Date, which would otherwise be an empty message.
  if (Object.prototype.toString.call(input) !== "[object Object]") failInput(path, input, `an object of type ${schema.name}`);
  const fields = { ...input } as Record<string, unknown>;
  for (const { localName } of [...schema.fields, ...schema.oneofs]) {
    if (!(localName in fields) && localName in input) fields[localName] = Reflect.get(input, localName);
  }
  return fields as Fields;
}

/** Returns a copy of `input` as a message. It throws an InputError for an unknown field, and for a value outside its field's type. */
export function parseInput<Schema extends DescMessage>(schema: Schema, input: unknown, path: string): MessageShape<Schema> {
  const isTime = schema.typeName === TimestampSchema.typeName;
  if (isTime && types.isDate(input)) {
    const year = input.getUTCFullYear();
    if (!(year >= 1 && year <= 9999)) failInput(path, input, "a time in the years 1 to 9999");
    return parseInput(schema, timestampFromDate(input), path);
  }
  if (isTime && Object(input).seconds === undefined) failInput(path, input, "a Date, or a Timestamp with seconds");
  const message = create(schema);
  const fields = message as Record<string, unknown>;
  for (const [name, value] of Object.entries(readFields(schema, input as object, path))) {
    if (value === undefined || name === "$typeName" || name === "$unknown") continue;
    const fieldPath = `${path}.${name}`;
    const field = Object.hasOwn(schema.field, name) ? schema.field[name] : undefined;
    if (field && !field.oneof) {
      fields[name] = parseField(field, value, fieldPath);
      continue;
    }
    const oneof = schema.oneofs.find((candidate) => candidate.localName === name);
    if (!oneof) throw new InputError(fieldPath, `is not a field of ${schema.name}`);
    if ("case" in Object(value) && value.case === undefined) continue;
    const member = oneof.fields.find((candidate) => candidate.localName === value?.case);
    if (!member) failInput(fieldPath, value, `{ case, value } with the case ${oneof.fields.map((each) => each.localName).join(" or ")}`);
    fields[name] = { case: value.case, value: parseField(member, value.value, `${fieldPath}.value`) };
  }
  return message;
}

/** Returns the canonical form of a UUID in any usual spelling. */
export function parseId(id: string, path: string): string {
  const digits = id.toLowerCase().replace(/^urn:uuid:|^\{|\}$|-/g, "");
  if (!/^(?!0{32})[0-9a-f]{32}$/.test(digits)) failInput(path, id, "a UUID other than the nil one");
  return digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

export function checkText(text: string, maxBytes: number, path: string): void {
  if (Buffer.byteLength(text) > maxBytes || text.includes("\0")) failInput(path, text, `at most ${maxBytes} bytes of UTF-8 without NUL`);
}
