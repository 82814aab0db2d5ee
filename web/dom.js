// Strings only ever become text nodes. The Content-Security-Policy disables the HTML parsing sinks.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function setText(id, text) {
  document.getElementById(id).textContent = text;
}

// Marks the totals that come from the requests of one panel.
export function markStale(panelId, isStale) {
  for (const total of document.querySelectorAll(`#totals [data-source=${panelId}]`)) {
    total.classList.toggle("stale", isStale);
  }
}

export function fillTable(table, headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  table.replaceChildren(
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))));
}

// Shows a failure of `action` in the panel, and returns whether it succeeded.
export async function reportErrors(panel, action) {
  const label = panel.querySelector(".error");
  try {
    await action();
    label.textContent = "";
    return true;
  } catch (error) {
    label.textContent = error.message;
    return false;
  }
}

// `fetchContent` returns a function that shows the content. Only the newest call's outcome is shown.
export function createLoader(panel, fetchContent) {
  let newestCall;
  return async (...parameters) => {
    const call = fetchContent(...parameters);
    newestCall = call;
    await Promise.allSettled([call]);
    if (call === newestCall) await reportErrors(panel, async () => (await call)?.());
  };
}

export function handleSubmit(form, onSubmit) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
}
