// Checks that 64-bit amounts survive JavaScript's JSON. Usage: node amounts.mjs URL < TOKEN_FILE
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

const token = readFileSync(0, "utf8").trim();

async function callApi(route, body) {
  const response = await fetch(`${process.argv[2]}/v1/${route}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });
  return JSON.parse(await response.text(), (key, value) => {
    assert(typeof value !== "number" || Number.isSafeInteger(value), `${key} lost precision`);
    return value;
  });
}

async function getCashBalance() {
  const { holdings } = await callApi("balances");
  return BigInt(holdings.find((holding) => holding.asset === "EUR").balance);
}

const amount = 2n ** 53n + 1n; // The smallest integer that a Number cannot hold.
const trade = {
  trade_id: randomUUID(),
  trade_date: new Date().toISOString().slice(0, 10),
  buyer: "KAAADEFF",
  seller: "KAABDEFF",
  isin: "XS0000000017",
  quantity: "1",
  amount: String(amount),
};
const refusal = await callApi("trades", { trades: [{ ...trade, amount: Number(amount) }] });
assert.equal(refusal.code, "invalid_request");

const openingBalance = await getCashBalance();
let { cursor } = await callApi("status");
const [{ batch_id }] = (await callApi("trades", { trades: [trade] })).results;
const events = [];
const isSettlement = (event) => event.type === "settled" && event.batch_id === batch_id;
while (!events.some(isSettlement)) {
  const page = await callApi(`events?after=${cursor}&wait_ms=10000`);
  events.push(...page.events);
  cursor = page.next_cursor;
}
const findCash = (items) => items.find((item) => item.asset === "EUR" && item.amount === `-${amount}`);
assert.equal(events.find((event) => event.type === "trade_accepted").trade.amount, trade.amount);
assert(findCash(events.find(isSettlement).transfers));
assert(findCash((await callApi(`statements/${trade.trade_date}`)).movements));
assert.equal(await getCashBalance(), openingBalance - amount);
