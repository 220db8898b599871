import { callOperation } from "./api.js";
import { createBadge, createElement, formatTime } from "./dom.js";

const REQUEST_ID_PATTERN = /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[\da-f]{4}-[\da-f]{12}$/i;

/** A key may contain spaces or look like an id, so the text is looked up as entered, and then in its other readings. */
export async function loadOutcomes(database, field, text) {
  const trimmed = text.trim();
  const readings = [...new Set([text, trimmed])].filter(Boolean).map((key) => [`As the key "${key}":`, { idempotency_key: key }]);
  if (REQUEST_ID_PATTERN.test(trimmed)) {
    readings.splice(field === "request_id" ? 0 : readings.length, 0, ["As a request id:", { request_id: trimmed }]);
  }
  const paragraphs = [];
  for (const [label, identity] of readings) {
    const [color, state, explanation] = await loadOutcome({ database, ...identity });
    paragraphs.push(createElement("p", {}, identity[field] === text ? "" : `${label} `, createBadge(color, state), " ", explanation));
    if (state !== "Not found") break;
  }
  return paragraphs;
}

/** Returns a color, a state and an explanation. */
async function loadOutcome(request) {
  try {
    return describeOutcome((await callOperation("get_outcome", request)).outcome, request.request_id);
  } catch (error) {
    if (error.code === "DATABASE_NOT_FOUND") return ["failure", "No such database", "Check its name. This says nothing about the job."];
    if (error.code !== "LEDGER_EXPIRED") throw error;
    return ["warning", "Unknown", `It may have committed. ${error.message}`];
  }
}

function describeCommit({ receipt, undone }, isDropped, requestId) {
  if (!receipt) return ["success", "Committed", "The request took effect."];
  const laterChange = isDropped ? " The database was dropped since." : undone ? " A later version undid its changes." : "";
  const commit = `Version ${receipt.version}, at ${formatTime(receipt.commit_time_ms)}.${laterChange}`;
  if (requestId && receipt.request_id !== requestId.toLowerCase()) {
    return ["warning", "Committed by another request", `This request had no effect. Request ${receipt.request_id || "without an id"} committed its key: ${commit}`];
  }
  return [laterChange ? "warning" : "success", "Committed", commit];
}

function describeOutcome({ state, response, database_dropped: isDropped }, requestId) {
  switch (state) {
    case "COMMITTED":
      return describeCommit(response, isDropped, requestId);
    case "REFUSED":
      return ["failure", "Refused", `It had no effect. ${response.failure.code}: ${response.failure.message}`];
    case "CANCELLED":
      return ["failure", "Cancelled", "It had no effect, and no earlier attempt can take effect. A new call may still commit the key."];
    case "NOT_FOUND":
      return ["warning", "Not found", "No commit is recorded in this database. An attempt may still arrive and commit."];
    default:
      throw new Error(`Outcome state ${state} is unknown`);
  }
}
