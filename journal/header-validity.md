# Headers that the safetensors library refuses

- **Found by** a review, and a comparison of 38 unusual headers with safetensors 0.8. Nine were accepted that the library refuses: repeated keys, invalid UTF-8, `-0`, numbers out of range and deep nesting.
  A fleet from such a file would serve models that no inference program can load.
- **Cause.** msgspec keeps the last of two equal keys, and skips unknown fields without validating them.
- **Fix.** A submitted model or delta also passes a strict JSON parse. Calling the library would copy each update. Stored models are exempt, so that an existing fleet still starts.
- **Cost and limits.** One more parse of the header. Six headers that the library reads are still refused, with their reason: four exceed the documented limits, and two write an entry or a dtype in a form that the format does not define.
- **Test.** tests/unit/model/test_files.py
