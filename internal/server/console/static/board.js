// Keeps the cards in step with the page's address.
import { Card } from "./card.js";
import { find } from "./dom.js";
import { go, keyOf, MAX_QUESTIONS, readPlace } from "./link.js";
import { edit, giveBack } from "./question.js";

/** @type {Map<string, Card>} */
let cards = new Map();
/** @type {Card | undefined} */
let chosenCard;

/** The card whose details are shown. */
export function chosen() {
  return chosenCard;
}

/**
 * A hidden tab watches nothing, since that would spend field cost.
 * @param {() => void} chosenChanged is called when the chosen card has a new reply, or none
 */
export function showBoard(chosenChanged) {
  const place = readPlace();
  const before = cards;
  cards = new Map(place.questions.map((question) => [keyOf(question), before.get(keyOf(question)) ?? newCard(question, chosenChanged)]));
  chosenCard = place.questions.length > 0 ? cards.get(keyOf(place.questions[place.chosen])) : undefined;
  for (const [key, card] of before) {
    if (cards.has(key)) continue;
    card.run("paused");
    card.element.remove();
  }
  const board = find("#board");
  board.style.setProperty("--columns", `${Math.ceil(Math.sqrt(cards.size * 0.75))}`);
  [...cards.values()].forEach((card, i) => {
    // Moving an element would take the keyboard's focus from it.
    if (board.children[i] !== card.element) board.insertBefore(card.element, board.children[i] ?? null);
    card.entitle(place.questions[i].title);
    card.chooser.setAttribute("aria-pressed", `${card === chosenCard}`);
    card.run(document.hidden ? "paused" : card === chosenCard && place.view === "sensors" ? "explained" : "plain");
  });
}

export function showAges() {
  for (const card of cards.values()) card.showAge();
}

/**
 * Returns why the question was not added, or nothing.
 * @param {Question} question
 * @param {Question} [replaced] whose place on the board it takes
 */
export function add(question, replaced) {
  const { questions: before, view } = readPlace();
  const [same, old] = [indexOf(question), replaced ? indexOf(replaced) : -1];
  const at = old >= 0 ? old : same >= 0 ? same : before.length;
  const titled = old < 0 && !question.title ? before[same] ?? question : question;
  const questions = before.toSpliced(at, 1, titled).filter((_, i) => i === at || i !== same);
  if (questions.length > MAX_QUESTIONS) return `A board holds ${MAX_QUESTIONS} questions. Stop one first.`;
  go({ questions, chosen: questions.indexOf(titled), view: view === "browse" ? "live" : view });
  return "";
}

/** @param {Question} question */
function indexOf(question) {
  return readPlace().questions.map(keyOf).indexOf(keyOf(question));
}

/**
 * @param {Question} question
 * @param {() => void} chosenChanged
 */
function newCard(question, chosenChanged) {
  /** @type {Card} */
  const card = new Card(question, {
    changed: () => card === chosenCard && chosenChanged(),
    mistaken: (message) => giveBack(card.question, message),
    edit: () => edit(card.question),
    choose: () => go({ chosen: indexOf(question) }),
    stop: () => {
      const { questions, chosen } = readPlace();
      const i = indexOf(question);
      go({ questions: questions.toSpliced(i, 1), chosen: i <= chosen ? Math.max(0, chosen - 1) : chosen });
      find("#query").focus({ preventScroll: true });
    },
  });
  return card;
}
