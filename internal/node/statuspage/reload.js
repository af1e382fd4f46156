// Replaces the page's content at intervals. Unlike a reload by the browser, that keeps the search form, and can time out.
"use strict";

const reloadIntervalMs = 15_000;
// The handler answers within statusTimeout plus queryTimeout.
const requestTimeoutMs = 10_000;

/** @returns {Promise<Document>} */
async function fetchPage() {
  // fetch refuses a URL with credentials, which a relative one would inherit.
  const url = location.origin + location.pathname + location.search;
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMs) });
  const text = await response.text();
  const page = new DOMParser().parseFromString(text, "text/html");
  if (page.getElementById("verdict") === null) {
    throw new Error(`HTTP status ${response.status}: ${text.slice(0, 500)}`);
  }
  return page;
}

/**
 * Leaves the form in the document, so that its input keeps its value and the focus.
 * @param {Document} page
 */
function showPage(page) {
  const scrollOffsets = new Map(
    [...document.querySelectorAll(".scroll > table")].map((table) => [table.id, table.parentElement?.scrollLeft ?? 0]),
  );
  const form = document.forms[0];
  const nodes = [...page.body.childNodes];
  const formIndex = nodes.indexOf(page.forms[0]);
  [...document.body.childNodes].filter((node) => node !== form).forEach((node) => node.remove());
  form.before(...nodes.slice(0, formIndex));
  form.after(...nodes.slice(formIndex + 1));
  scrollOffsets.forEach((offset, id) => document.getElementById(id)?.parentElement?.scrollTo(offset, 0));
  document.title = page.title;
  document.body.classList.remove("outdated");
}

/** @param {unknown} error */
function showOutdated(error) {
  document.title = "unknown: cpstore status";
  document.body.classList.add("outdated");
  document.getElementById("reload-error")?.replaceChildren(String(error));
}

async function reloadPage() {
  await fetchPage().then(showPage).catch(showOutdated);
  setTimeout(reloadPage, reloadIntervalMs);
}

setTimeout(reloadPage, reloadIntervalMs);
