/**
 * Runs one turn of a loop. Nobody reloads a wall, so a reply that cannot be shown must not end the loop.
 * @param {() => unknown} turn
 * @param {() => void} withdraw takes down whatever the turn may have left half shown
 */
export async function contain(turn, withdraw) {
  try {
    await turn();
  } catch (error) {
    reportError(error);
    withdraw();
  }
}
