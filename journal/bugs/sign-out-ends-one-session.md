# Sign-out ended only the session of one tab

- **Found by:** Independent testing of the pages, in Chromium.
- **Symptom:** After a restart of the gateway, two tabs signed in separately. A sign-out in one left the other's session and links valid, and Back showed the document.
- **Cause:** The gateway ended only the token of the request. The other tabs dropped their tokens without ending them, and a tab that was away from the page kept its own.
- **Fix:** A random ID in the browser's local storage accompanies each sign-in. Sign-out ends every session with that ID, also from a tab whose own has ended. A page enters the back-forward cache empty.
- **Cost:** The ID stays in the browser. It can only end sessions.
- **Test:** `TestSignOutEndsEverySessionOfTheBrowser`.
