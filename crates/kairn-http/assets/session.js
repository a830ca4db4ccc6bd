// Keeps the token, asks for it when the node refuses it, and refreshes the page.

import { createElement, createNote, setContent } from "./dom.js";

const TOKEN_KEY = "kairn-token";
const REQUEST_TIMEOUT_MS = 10_000;

class AuthenticationError extends Error {}

export async function fetchJson(path) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!/^[!-~]+$/.test(token)) throw new AuthenticationError();
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) throw new AuthenticationError();
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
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

/** Calls `refresh` every `intervalMs` while the tab is visible. After an error, data is dimmed. */
export async function runPage(refresh, intervalMs, tokenSetting) {
  const main = document.querySelector("main");
  for (;;) {
    takeTokenFromFragment();
    try {
      if (!document.hidden || main.hidden) {
        await refresh();
        main.hidden = false;
        main.classList.remove("stale");
        setContent("error");
      }
    } catch (error) {
      if (error instanceof AuthenticationError) {
        main.hidden = true;
        setContent("error");
        await requestToken(tokenSetting);
        continue;
      }
      main.classList.add("stale");
      setContent("error", `Cannot refresh: ${error.message}. Retrying.`);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
