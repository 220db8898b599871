import { callOperation } from "./api.js";
import { createBadge, createElement, createLink, createNote, createTable, formatNumber, formatTime, getElement } from "./dom.js";

const PAGE_SIZE = 10;

/** Each query has its own container, so a late answer cannot replace the answer to a newer query. */
async function showResult(id, pendingChildren) {
  const container = createElement("div", {}, createNote("Loading."));
  getElement(id).replaceChildren(container);
  try {
    container.replaceChildren(...(await pendingChildren));
  } catch (error) {
    container.replaceChildren(createElement("p", { className: "failure" }, `Cannot read the ${id}: ${error.message}`));
  }
}

export function showDatabase(database) {
  getElement("database").value = database;
  getElement("outcome-database").value = database;
  showResult("transactions", loadTransactions(database));
  showResult("history", loadHistory(database));
}

export function showOutcome(database, field, identity) {
  const paragraph = loadOutcome({ database, [field]: identity }).then(([color, state, explanation]) => [
    createElement("p", {}, createBadge(color, state), " ", explanation),
  ]);
  showResult("outcome", paragraph);
}

function describeDelta(delta) {
  const changes = ["created", "truncated", "dropped", "metadata_changed"].filter((flag) => delta[flag]);
  if (delta.added_block_count > 0) changes.push(`+${delta.added_block_count}`);
  if (delta.removed_block_ids.length > 0) changes.push(`−${delta.removed_block_ids.length}`);
  return `${delta.table}: ${changes.join(", ").replace("_", " ")}`;
}

async function loadHistory(database, maxVersion) {
  const { history_page: page } = await callOperation("list_history", { database, max_version: maxVersion, limit: PAGE_SIZE });
  const rows = page.manifests.map((manifest) => [
    manifest.version,
    formatTime(manifest.commit_time_ms),
    manifest.restored_version ? `Restored version ${manifest.restored_version}` : manifest.tables.map(describeDelta).join("; "),
    manifest.request_id,
    manifest.idempotency_key,
    manifest.message,
  ]);
  const showOlder = () => showResult("history", loadHistory(database, String(BigInt(page.manifests.at(-1).version) - 1n)));
  return [
    createElement("h3", {}, "Versions"),
    createTable(["Version", "Committed", "Tables and blocks", "Request id", "Key", "Message"], rows, "No versions."),
    page.has_more ? createLink("Older versions", showOlder) : "",
  ];
}

async function loadTransactions(database, afterId) {
  const { transaction_page: page } = await callOperation("list_transactions", { database, after_id: afterId, limit: PAGE_SIZE });
  const rows = page.transactions.map((transaction) => [
    transaction.id,
    transaction.base_version,
    formatNumber(transaction.batch_count),
    formatNumber(transaction.block_count),
    formatNumber(Number(transaction.stored_bytes)),
    `${formatNumber(transaction.lease_remaining_ms / 1000)} s`,
  ]);
  const showNext = () => showResult("transactions", loadTransactions(database, page.transactions.at(-1).id));
  return [
    createElement("h3", {}, "Open transactions"),
    createTable(["Id", "Base version", "Batches", "Blocks", "Stored bytes", "Lease remaining"], rows, "None."),
    page.has_more ? createLink("More transactions", showNext) : "",
  ];
}

/** Returns a color, a state and an explanation. */
async function loadOutcome(request) {
  try {
    return describeOutcome((await callOperation("get_outcome", request)).outcome);
  } catch (error) {
    if (error.code !== "LEDGER_EXPIRED") throw error;
    return ["warning", "Unknown", `It may have committed. ${error.message}`];
  }
}

function describeOutcome({ state, response, log_position: logPosition }) {
  switch (state) {
    case "COMMITTED": {
      const { receipt } = response;
      return ["success", "Committed", receipt ? `Version ${receipt.version}, at ${formatTime(receipt.commit_time_ms)}.` : "The request took effect."];
    }
    case "REFUSED":
      return ["failure", "Refused", `It had no effect. ${response.failure.code}: ${response.failure.message}`];
    case "CANCELLED":
      return ["failure", "Cancelled", "It had no effect, and no earlier attempt can take effect."];
    case "NOT_FOUND":
      if (logPosition !== "0") return ["warning", "Fenced", "A call with this key was refused or cancelled. A later call may still commit."];
      return ["warning", "Not found", "No commit is recorded in this database. An attempt may still arrive and commit."];
    default:
      throw new Error(`Outcome state ${state} is unknown`);
  }
}
