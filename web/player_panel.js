import { createElement, createLoader, fillTable, handleSubmit, reportErrors } from "./dom.js";
import { formatKind, formatTime, parseTime } from "./format.js";
import { createLink, createVesselLink, pushState, watchState } from "./url_state.js";

const PAGE_SIZE = 100;

function describeRestriction(name, isActive, remainingMs) {
  if (!isActive) return [];
  const text = Number(remainingMs) ? `${name} for ${formatTime(remainingMs, 2)}` : name;
  return [" ", createElement("span", { className: "badge bad" }, text)];
}

function describeAccount(account) {
  const { clock, group_ids: groupIds } = account;
  return [
    createElement("strong", {}, `Player ${account.player_id}`),
    clock.is_online ? " online" : ` offline for ${formatTime(account.idle_ms, 1)}`,
    clock.is_warping ? `, warping at ${clock.clock.rate}x through ` : ", at ",
    createLink("map", { time: clock.time }, formatTime(clock.time, 4)),
    groupIds.length ? `, in groups ${groupIds.join(", ")}` : "",
    ...describeRestriction("banned", account.is_banned, account.remaining_ban_ms),
    ...describeRestriction("muted", account.is_muted, account.remaining_mute_ms),
  ];
}

// One account, and the vessels that it owns at its own time or at a chosen one.
export class PlayerPanel {
  #panel;
  #api;
  #nextPage;

  constructor(panel, api) {
    this.#panel = panel;
    this.#api = api;
    const loadPage = createLoader(panel, (...parameters) => this.#fetchPage(...parameters));
    const form = panel.querySelector("form");
    const { player: playerField, time: timeField } = form.elements;
    handleSubmit(form, () => reportErrors(panel, () => pushState({
      player: playerField.value.trim(), owned: timeField.value.trim() && String(parseTime(timeField.value)) })));
    panel.querySelector(".more").addEventListener("click", () => loadPage(...this.#nextPage));
    watchState(["player", "owned"], ({ player, owned }) => {
      playerField.value = player ?? "";
      timeField.value = /^\d+$/.test(owned) ? formatTime(owned) : "";
      this.#showPage(player ? [] : ["Click a player id anywhere, or enter one."]);
      loadPage(player, owned);
    });
  }

  async #fetchPage(playerId, chosenTime, afterVesselId = "0") {
    if (!playerId) return undefined;
    const { account } = await this.#api.sendRequest("operator/get_account", { player_id: playerId });
    const bodies = await this.#api.getBodies();
    const time = chosenTime ?? account.clock.time;
    const listing = { owner_id: playerId, after_vessel_id: afterVesselId, limit: PAGE_SIZE };
    const records = [];
    do {
      const page = (await this.#api.sendRequest("operator/list_vessels", { listing, time })).vessels;
      records.push(...page.vessels);
      listing.after_vessel_id = page.next_after_vessel_id;
    } while (listing.after_vessel_id !== "0" && records.length < PAGE_SIZE);

    const rows = records.map(({ version, status, motion = version.state.motion }) => {
      const body = bodies.get(motion.body_id).name;
      const { name, kind } = version.attributes;
      return [createVesselLink(version.vessel_id, { time, body, camera: "" }), createElement("bdi", {}, name),
        formatKind(kind), formatKind(status), body];
    });
    const nextPage = listing.after_vessel_id !== "0" && [playerId, chosenTime, listing.after_vessel_id];
    const note = createElement("p", {}, chosenTime ? `Vessels owned at ${formatTime(time, 4)}:`
      : "To find a vessel that was removed or transferred, enter a time at which the player owned it.");
    return () => this.#showPage([...describeAccount(account), note], rows, nextPage);
  }

  #showPage(summary, rows, nextPage) {
    this.#nextPage = nextPage;
    this.#panel.querySelector("output").replaceChildren(...summary);
    this.#panel.querySelector(".more").hidden = !nextPage;
    fillTable(this.#panel.querySelector("table"), rows ? ["vessel", "name", "kind", "status", "body"] : [], rows ?? []);
  }
}
