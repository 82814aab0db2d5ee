import { createElement, createLoader, fillTable, handleSubmit } from "./dom.js";
import { formatKind, formatTime } from "./format.js";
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

// One account, and the vessels that it owns at its own time.
export class PlayerPanel {
  #panel;
  #api;
  #nextPage;

  constructor(panel, api) {
    this.#panel = panel;
    this.#api = api;
    const loadPage = createLoader(panel, (...parameters) => this.#fetchPage(...parameters));
    const field = panel.querySelector("input");
    handleSubmit(field.form, () => pushState({ player: field.value.trim() }));
    panel.querySelector(".more").addEventListener("click", () => loadPage(...this.#nextPage));
    watchState(["player"], ({ player }) => {
      field.value = player ?? "";
      this.#showPage(player ? [] : ["Click a player id anywhere, or enter one."]);
      loadPage(player);
    });
  }

  async #fetchPage(playerId, afterVesselId = "0") {
    if (!playerId) return undefined;
    const { account } = await this.#api.sendRequest("operator/get_account", { player_id: playerId });
    const bodies = await this.#api.getBodies();
    const { time } = account.clock;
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
      return [createVesselLink(version.vessel_id, { time, body }), createElement("bdi", {}, name),
        formatKind(kind), formatKind(status), body];
    });
    const nextPage = listing.after_vessel_id !== "0" && [playerId, listing.after_vessel_id];
    return () => this.#showPage(describeAccount(account), rows, nextPage);
  }

  #showPage(summary, rows, nextPage) {
    this.#nextPage = nextPage;
    this.#panel.querySelector("output").replaceChildren(...summary);
    this.#panel.querySelector(".more").hidden = !nextPage;
    fillTable(this.#panel.querySelector("table"), rows ? ["vessel", "name", "kind", "status", "body"] : [], rows ?? []);
  }
}
