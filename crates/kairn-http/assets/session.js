// Keeps the token, asks for it when the node refuses it, refreshes the page, and shows its problems.

import { createElement, createNote, setContent } from "./dom.js";
import { formatSince } from "./format.js";

const TOKEN_KEY = "kairn-token";
const REQUEST_TIMEOUT_MS = 10_000;
/** Figures count as out of date once their refresh is this late. */
const MAX_REFRESH_DELAY_MS = 5000;
/** A hidden tab shows only its title. */
const HIDDEN_REFRESH_INTERVAL_MS = 10_000;
const PAGE_TITLE = document.title;

class AuthenticationError extends Error {}
class ResponseError extends Error {}

export async function fetchJson(path) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!/^[!-~]+$/.test(token)) throw new AuthenticationError();
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) throw new AuthenticationError();
  const body = await response.json();
  if (!response.ok) throw new ResponseError(body.message);
  return body;
}

/** A browser never sends the fragment, so `#token=` reaches no server or proxy log. */
function takeTokenFromFragment() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
}

function requestToken(tokenSetting) {
  const input = createElement("input", { id: "token", type: "password", autocomplete: "off" });
  const wasRefused = sessionStorage.getItem(TOKEN_KEY) !== null;
  const form = createElement(
    "form",
    { class: "card" },
    createElement("label", { for: "token" }, "Token"),
    createNote(`Paste the contents of the file that this node's ${tokenSetting} names.`),
    input,
    createElement("button", {}, "Sign in"),
    createElement("p", { role: "alert" }, wasRefused ? "The node refused the token." : ""),
  );
  document.body.append(form);
  input.focus();
  return new Promise((resolve) => {
    const finish = () => {
      form.remove();
      resolve();
    };
    addEventListener("hashchange", finish, { once: true });
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      sessionStorage.setItem(TOKEN_KEY, input.value.trim());
      finish();
    });
  });
}

/** Shows `problems` above the page. Unless `isLive`, the figures are greyed, and badges hidden. */
function showProblems({ problems, isLive }) {
  const banners = problems.map(({ is_outage, since_ms, message, heading = is_outage ? "Outage" : "Warning" }) => {
    const title = createElement("strong", {}, since_ms ? `${heading} since ${formatSince(since_ms)}` : heading);
    const parts = message.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
    return createElement("p", { class: is_outage ? "outage" : "warning" }, title, " ", ...parts);
  });
  setContent("problems", ...banners);
  document.body.classList.toggle("stale", !isLive);
  document.title = problems.some(({ is_outage }) => is_outage) ? `OUTAGE: ${PAGE_TITLE}` : PAGE_TITLE;
}

/** Calls `refresh`, which returns the argument of `showProblems`, every `intervalMs`, or less often in a hidden tab. */
export async function runPage(refresh, intervalMs, tokenSetting) {
  const main = document.querySelector("main");
  let refreshTimeMs, staleTimer;
  const showFailure = (cause) => {
    clearTimeout(staleTimer);
    const message = `${cause}. ${main.hidden ? "" : "The figures below are out of date. "}Retrying.`;
    showProblems({ problems: [{ heading: "No data", is_outage: true, since_ms: refreshTimeMs, message }] });
  };
  const showDelay = () =>
    document.hidden ? document.body.classList.add("stale") : showFailure("This node does not answer");
  for (;;) {
    takeTokenFromFragment();
    try {
      if (!document.hidden || main.hidden || Date.now() - refreshTimeMs >= HIDDEN_REFRESH_INTERVAL_MS) {
        showProblems(await refresh());
        main.hidden = false;
        refreshTimeMs = Date.now();
        clearTimeout(staleTimer);
        staleTimer = setTimeout(showDelay, intervalMs + MAX_REFRESH_DELAY_MS);
      }
    } catch (error) {
      if (error instanceof AuthenticationError) {
        main.hidden = true;
        clearTimeout(staleTimer);
        showProblems({ problems: [] });
        await requestToken(tokenSetting);
        continue;
      }
      showFailure(
        error instanceof ResponseError
          ? `This node cannot serve: ${error.message}`
          : `This node does not answer (${error.message})`,
      );
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
